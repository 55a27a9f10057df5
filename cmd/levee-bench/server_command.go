package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// findLeveeCommand returns the default server command: the levee binary beside
// this executable, or else the one on PATH.
func findLeveeCommand() ([]string, error) {
	candidates := []string{"levee"}
	if executable, err := os.Executable(); err == nil {
		candidates = []string{filepath.Join(filepath.Dir(executable), "levee"), "levee"}
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return []string{path, "serve"}, nil
		}
	}
	return nil, errors.New("no levee binary beside levee-bench or on PATH: build both with `go build -o bin/ ./cmd/...`, or give a server command after --")
}
