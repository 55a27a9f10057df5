package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"levee.example/levee/internal/tools/localcluster"
)

// runTool runs a subcommand of the server's executable, and returns its standard output.
func (t *Testbed) runTool(ctx context.Context, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, t.options.Command[0], arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, &errorOutput)
	}
	return output, nil
}

// ReadBackupRevision verifies the backup at path, and returns its revision.
func (t *Testbed) ReadBackupRevision(ctx context.Context, path string) (int64, error) {
	var status struct{ Revision int64 }
	output, err := t.runTool(ctx, "snapshot", "status", path, "--write-out=json")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status.Revision, err
}

// FormatInitialCluster returns the flag that lists the members.
func FormatInitialCluster(members ...*localcluster.Member) string {
	var entries []string
	for _, member := range members {
		entries = append(entries, member.Name+"="+member.AdvertisePeerURL)
	}
	return "--initial-cluster=" + strings.Join(entries, ",")
}

// RestoreBackup replaces the data of the founders, which must not run, with the backup at path.
func (t *Testbed) RestoreBackup(ctx context.Context, path string, founders ...*localcluster.Member) error {
	return forEachConcurrently(founders, t.WipeDisk, func(member *localcluster.Member) error {
		_, err := t.runTool(ctx, "snapshot", "restore", path, "--name="+member.Name, "--data-dir="+member.DataDirectory,
			"--initial-advertise-peer-urls="+member.AdvertisePeerURL, FormatInitialCluster(founders...))
		return err
	})
}

// StartNewCluster starts the founders of a new cluster. It deletes all other members, which must not run.
func (t *Testbed) StartNewCluster(ctx context.Context, founders ...*localcluster.Member) error {
	err := forEachConcurrently(founders, t.startMember, func(member *localcluster.Member) error { return member.WaitUntilReady(ctx) })
	if err != nil {
		return err
	}
	t.learners = nil
	others := slices.DeleteFunc(t.GetMembers(), func(member *localcluster.Member) bool { return slices.Contains(founders, member) })
	return forEachConcurrently(others, func(member *localcluster.Member) error { return t.RemoveMember(ctx, member) })
}

// GrowCluster adds voters and learners, one at a time, up to their numbers in Options.
func (t *Testbed) GrowCluster(ctx context.Context) error {
	for len(t.GetVoters()) < t.options.MemberCount {
		added, err := t.AddMember(ctx, true)
		if err == nil {
			err = errors.Join(added.WaitUntilReady(ctx), t.PromoteMember(ctx, added))
		}
		if err != nil {
			return err
		}
	}
	return t.addLearners(ctx)
}
