package http2

import (
	"errors"
	"fmt"

	"golang.org/x/net/http2"
)

var (
	// ErrConnectionClosed is the error of a stream whose connection has ended, and Serve's result after Close.
	ErrConnectionClosed = errors.New("http2: the connection is closed")
	// ErrStreamReset is the error of a stream that either side has reset.
	ErrStreamReset = errors.New("http2: the stream was reset")
	// ErrStreamFinished is the error of a stream after Finish.
	ErrStreamFinished = errors.New("http2: the stream is finished")
	// ErrKeepaliveTimeout is Serve's result if the client did not answer a ping.
	ErrKeepaliveTimeout = errors.New("http2: no input within KeepaliveTimeout of a ping")
)

// ConnectionError is a client's violation of the protocol or of a limit. The client receives it in a GOAWAY frame.
type ConnectionError struct {
	Code   http2.ErrCode
	Reason string
}

func (e *ConnectionError) Error() string { return fmt.Sprintf("http2: %s: %s", e.Code, e.Reason) }

func newConnectionError(code http2.ErrCode, format string, arguments ...any) error {
	return &ConnectionError{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}
