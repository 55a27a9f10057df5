// Package grpcproxy tests members behind etcd's grpc-proxy.
package grpcproxy
