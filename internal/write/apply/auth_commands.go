package apply

import "levee.example/levee/internal/transfer/changes"

// ChangesAuth reports whether command can change the users, the roles or whether Auth is enabled. It is true for a malformed command.
func ChangesAuth(command []byte) bool {
	kind, fields, err := openCommand(command)
	if err != nil || kind != commandFollow {
		return err != nil || kind == commandChangeAuth
	}
	setsAuth := false
	request, err := changes.DecodeRequest(fields.data[fields.offset:])
	return err != nil || request.Batch.Visit(func(change changes.Change, _ int) error {
		setsAuth = setsAuth || change.Kind == changes.SetAuth
		return nil
	}) != nil || setsAuth
}
