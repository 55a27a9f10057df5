// Package clientstest lets a test binary serve as the client processes of a benchmark.
package clientstest

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/clients"
	"levee.example/levee/internal/bench/verify/verifytest"
)

const clientProcessArgument = "client-process"

// RunTests is verifytest.RunTests, unless GetClientCommand's command started this process.
func RunTests(m *testing.M) (exitCode int) {
	if len(os.Args) != 2 || os.Args[1] != clientProcessArgument {
		return verifytest.RunTests(m)
	}
	if clients.Serve(context.Background(), os.Stdin, os.Stdout) != nil {
		return 1
	}
	return 0
}

// GetClientCommand returns the command that starts a client process. TestMain must call RunTests.
func GetClientCommand(t *testing.T) []string {
	executable, err := os.Executable()
	require.NoError(t, err)
	return []string{executable, clientProcessArgument}
}
