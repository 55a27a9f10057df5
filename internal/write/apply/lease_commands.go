package apply

import "levee.example/levee/internal/storage/mvcc"

// VisitAffectedLeases calls visit for each lease that command may grant or remove. It
// does not report a malformed command, because the Applier stops the member at it.
func VisitAffectedLeases(command []byte, visit func(mvcc.LeaseID)) {
	switch kind, fields, _ := openCommand(command); kind {
	case commandGrantLease, commandGrantTenantLease:
		visit(mvcc.LeaseID(fields.readSigned()))
	case commandRemoveLeases:
		fields.readUnsigned() // The term.
		for fields.hasMore() {
			visit(fields.readGrant().ID)
		}
	default:
	}
}
