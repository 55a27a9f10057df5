// Package etcdctl runs etcd's own command-line client against `levee dev`.
package etcdctl
