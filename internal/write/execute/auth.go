package execute

import (
	"context"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/resource/budget"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
)

// GetAuthState returns the users and roles that this member has applied.
func (e *Executor) GetAuthState() *auth.State { return e.applier.GetAuthState() }

// GetAuthChanges is apply.Applier.GetAuthChanges.
func (e *Executor) GetAuthChanges() <-chan struct{} { return e.applier.GetAuthChanges() }

// ChangeAuth commits change, and returns the store's revision.
func (e *Executor) ChangeAuth(ctx context.Context, change *auth.Change) (mvcc.Revision, error) {
	if err := e.node.WaitLinearizable(ctx); err != nil {
		return 0, err
	}
	if err := e.applier.CheckAuthChangeable(); err != nil {
		return 0, err
	}
	budgetBytes := int64(budget.MinimumBytes)
	if e.getSmallestBudgetBytes != nil {
		budgetBytes = e.getSmallestBudgetBytes()
	}
	command, err := apply.EncodeAuthChangeCommand(change, budget.GetAuthStateBytes(budgetBytes))
	if err != nil {
		return 0, err
	}
	result, err := proposeCommand[apply.CommandResult](ctx, e.node, command)
	return result.Revision, err
}

// AddTokenKey makes the simple tokens that key verifies valid on all members. Auth must have been enabled.
func (e *Executor) AddTokenKey(ctx context.Context, key auth.TokenKey) error {
	if e.GetAuthState().HasTokenKey(key) {
		return nil
	}
	_, err := proposeCommand[apply.CommandResult](ctx, e.node, apply.EncodeTokenKeyCommand(key))
	return err
}
