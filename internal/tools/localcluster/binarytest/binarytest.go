// Package binarytest provides the levee binary to tests that start member processes.
package binarytest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// PathVariable names the environment variable with the path of the levee binary. Set it to test a
// binary built with other flags, such as -race.
const PathVariable = "LEVEE_TEST_BINARY"

// Every member that a test starts inherits this, also through levee-bench or `levee dev`. See config.Config.HasSmallDiskReserve.
func init() { _ = os.Setenv("LEVEE_TEST_SMALL_DISK_RESERVE", "1") } // It fails only for an invalid name.

// BuildUnlessProvided returns the value of PathVariable, or else the path of a binary that it builds in directory.
func BuildUnlessProvided(ctx context.Context, directory string) (string, error) {
	if path := os.Getenv(PathVariable); path != "" {
		return path, nil
	}
	return BuildCommand(ctx, directory, "levee")
}

// BuildCommand builds cmd/name in directory, and returns the binary's path.
func BuildCommand(ctx context.Context, directory, name string) (string, error) {
	path := filepath.Join(directory, name)
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "levee.example/levee/cmd/"+name).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the %s binary: %w\n%s", name, err, output)
	}
	return path, nil
}
