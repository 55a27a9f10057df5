package apply

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
)

// EncodeAuthChangeCommand returns the command that applies change, unless the users and roles would then exceed maxSizeBytes.
func EncodeAuthChangeCommand(change *auth.Change, maxSizeBytes int64) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendSigned(beginCommand(nil, commandChangeAuth), maxSizeBytes), change)
}

func decodeAuthChange(fields decoder) (change *auth.Change, maxSizeBytes int64, _ error) {
	maxSizeBytes, change = fields.readSigned(), new(auth.Change)
	if fields.isMalformed || proto.Unmarshal(fields.data[fields.offset:], change) != nil {
		return nil, 0, ErrMalformedCommand
	}
	return change, maxSizeBytes, nil
}

func (a *Applier) applyAuthChange(writer *mvcc.Writer, fields decoder) (any, error) {
	change, maxSizeBytes, err := decodeAuthChange(fields)
	if err != nil {
		return nil, err
	}
	state, rejection := a.GetAuthState().Apply(change, maxSizeBytes)
	switch {
	case rejection == nil:
		return a.storeAuthState(writer, state), nil
	case errors.Is(rejection, auth.ErrUnknownChange):
		return nil, fmt.Errorf("%w: %w", ErrMalformedCommand, rejection)
	}
	return rejection, nil
}

// EncodeTokenKeyCommand returns the command that makes the simple tokens of one process valid on all members.
func EncodeTokenKeyCommand(key auth.TokenKey) []byte {
	return append(beginCommand(nil, commandAddTokenKey), key[:]...)
}

func decodeTokenKey(fields decoder) (auth.TokenKey, error) {
	key := fields.readFixed(uint64(len(auth.TokenKey{})))
	if !fields.isComplete() {
		return auth.TokenKey{}, ErrMalformedCommand
	}
	return auth.TokenKey(key), nil
}

func (a *Applier) applyTokenKey(writer *mvcc.Writer, fields decoder) (any, error) {
	key, err := decodeTokenKey(fields)
	if err != nil {
		return nil, err
	}
	return a.storeAuthState(writer, a.GetAuthState().AddTokenKey(key)), nil
}

func (a *Applier) storeAuthState(writer *mvcc.Writer, state *auth.State) CommandResult {
	state.WriteChanges(writer, a.GetAuthState())
	a.auth.publishState(state, a.store.GetGeneration())
	clear(a.leaseWriters[:])
	return newCommandResult(writer, 0)
}
