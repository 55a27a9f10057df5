package execute

import (
	"context"

	"levee.example/levee/internal/write/apply"
)

type txnRoleKey struct{}

// AttachTxnRole returns a context with which ExecuteTxn gives its Txn role.
func AttachTxnRole(ctx context.Context, role apply.TxnRole) context.Context {
	return context.WithValue(ctx, txnRoleKey{}, role)
}

func getTxnRole(ctx context.Context) apply.TxnRole {
	role, _ := ctx.Value(txnRoleKey{}).(apply.TxnRole)
	return role
}
