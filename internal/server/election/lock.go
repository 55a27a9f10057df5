package election

import (
	"errors"

	"levee.example/levee/internal/server/election/v3lockpb"
)

// errSessionExpired has etcd's text.
var errSessionExpired = errors.New("mutex: session is expired")

func (c call) acquireLock(request *v3lockpb.LockRequest) error {
	entry, header, err := c.acquireName(request.Name, nil, request.Lease, errSessionExpired)
	if err != nil {
		return err
	}
	return c.stream.Send(&v3lockpb.LockResponse{Header: header, Key: entry.Key})
}

func (c call) releaseLock(request *v3lockpb.UnlockRequest) error {
	response, err := c.executeTxn(newDeletion(request.Key, nil))
	if err != nil {
		return err
	}
	return c.stream.Send(&v3lockpb.UnlockResponse{Header: response.Header})
}
