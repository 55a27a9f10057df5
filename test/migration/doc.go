// Package migration moves data from a real etcd to Levee and back.
package migration
