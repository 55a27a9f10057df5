package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/follow"
)

func newMigratePromoteCommand() *cobra.Command {
	var discardsReload, isConfirmed bool
	promote := func(ctx context.Context, cluster follow.Cluster, output io.Writer) (mvcc.Revision, error) {
		var confirm func() error
		if !isConfirmed && term.IsTerminal(int(os.Stdin.Fd())) {
			confirm = func() error { return confirmPromotion(ctx, os.Stdin, output) }
		}
		if discardsReload {
			return follow.DiscardReload(ctx, cluster, output, confirm)
		}
		return follow.ForcePromotion(ctx, cluster, output, confirm)
	}
	command := addSingleClusterAction(&cobra.Command{
		Use:   "promote",
		Short: "Make a following cluster serve after its source is lost",
		Long: "Make a following cluster serve after its source is lost. Writes that it has not copied are lost.\n\n" +
			"The source is not fenced, so keep it from starting again. If it runs, use `levee migrate cutover`.\n" +
			"The command refuses while the source answers a running `levee migrate`.",
		Example: "  levee migrate promote --endpoints levee-1:2379,levee-2:2379",
	}, promote, "The cluster serves, with the source's data up to revision %d. It skips the revisions that the source may have used after that.\n")
	command.Flags().BoolVar(&discardsReload, "discard-reload", false, "Return to the keys from before an unfinished reload, whose --work-dir is lost")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "Confirm that the source is stopped, instead of answering that question in a terminal")
	return command
}

// confirmPromotion returns an error unless the next line of input is "yes". If ctx ends first, the read continues until the process exits.
func confirmPromotion(ctx context.Context, input io.Reader, output io.Writer) error {
	if _, err := fmt.Fprint(output, "The source is not fenced. If it runs or starts again, both clusters accept writes.\nType yes if it is stopped permanently: "); err != nil {
		return err
	}
	answers := make(chan string, 1)
	go func() {
		var answer string
		_, _ = fmt.Fscanln(input, &answer) // A failed read leaves answer empty.
		answers <- answer
	}()
	select {
	case answer := <-answers:
		if answer != "yes" {
			return errors.New("nothing was changed; if the source runs, use `levee migrate cutover`")
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
