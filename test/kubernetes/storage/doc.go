// Package storage runs the storage test suite of k8s.io/apiserver against Levee
// processes, directly and through the watch cache.
package storage
