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

// BuildUnlessProvided returns the value of PathVariable, or else the path of a binary that it builds in directory.
func BuildUnlessProvided(ctx context.Context, directory string) (string, error) {
	if path := os.Getenv(PathVariable); path != "" {
		return path, nil
	}
	path := filepath.Join(directory, "levee")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "levee.example/levee/cmd/levee").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the levee binary: %w\n%s", err, output)
	}
	return path, nil
}
