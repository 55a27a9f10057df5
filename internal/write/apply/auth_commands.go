package apply

import (
	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/write/changes"
)

// ChangesAuth reports whether command can change the users, the roles or whether Auth is enabled. It is true for a malformed command.
func ChangesAuth(command []byte) bool {
	kind, fields, err := openCommand(command)
	if err != nil || kind != commandFollow {
		return err != nil || kind == commandChangeAuth
	}
	setsAuth := false
	return visitAuthDumps(fields, func(auth.Dump) { setsAuth = true }) != nil || setsAuth
}

// visitAuthDumps visits the content of each changes.SetAuth of a follow command.
func visitAuthDumps(fields decoder, visit func(auth.Dump)) error {
	request, err := changes.DecodeRequest(fields.data[fields.offset:])
	if err != nil {
		return err
	}
	return request.Batch.Visit(func(change changes.Change, _ int) error {
		if change.Kind != changes.SetAuth {
			return nil
		}
		dump, err := change.DecodeAuth()
		if err == nil {
			visit(dump)
		}
		return err
	})
}

// PredictAuthState returns state after command, without applying it. It assumes that neither an alarm nor a migration rejects command.
func PredictAuthState(state *auth.State, command []byte) (*auth.State, error) {
	kind, fields, err := openCommand(command)
	if err != nil {
		return nil, err
	}
	switch kind {
	case commandAddTokenKey:
		key, err := decodeTokenKey(fields)
		return state.AddTokenKey(key), err
	case commandChangeAuth:
		change, maxSizeBytes, err := decodeAuthChange(fields)
		if err != nil {
			return nil, err
		}
		if changed, rejection := state.Apply(change, maxSizeBytes); rejection == nil && !state.IsRevoked(readCommandPermit(command)) {
			state = changed
		}
	case commandFollow:
		if permit := readCommandPermit(command); permit.Revision == 0 || !state.IsRevoked(permit) {
			err = visitAuthDumps(fields, func(dump auth.Dump) { state = state.Replace(dump) })
		}
	default:
	}
	return state, err
}
