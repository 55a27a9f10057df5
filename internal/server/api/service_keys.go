package api

import (
	"context"

	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/execute"
)

// ErrNotServiceKey is the rejection of a Txn with the context of MarkServiceKeyDeletion.
var ErrNotServiceKey = apply.ErrNotServiceKey

// MarkServiceKeyCreation returns the context for one Txn with the role apply.CreateServiceKey.
func MarkServiceKeyCreation(ctx context.Context) context.Context {
	return execute.AttachTxnRole(ctx, apply.CreateServiceKey)
}

// MarkServiceKeyDeletion returns the context for one Txn with the role apply.DeleteServiceKey.
func MarkServiceKeyDeletion(ctx context.Context) context.Context {
	return execute.AttachTxnRole(ctx, apply.DeleteServiceKey)
}
