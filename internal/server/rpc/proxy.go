package rpc

// MarkProxy records that the client is etcd's grpc-proxy, for the life of the connection. It returns the number of such calls.
func (s *Stream) MarkProxy() (markCount int64) { return s.connection.proxyMarkCount.Add(1) }

// IsProxy reports whether MarkProxy was called on any stream of the connection.
func (s *Stream) IsProxy() bool { return s.connection.proxyMarkCount.Load() > 0 }
