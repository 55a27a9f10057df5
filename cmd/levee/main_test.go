package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEtcdCommandLinesAreTranslated(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"":                        "serve",
		"--name a":                "serve --name a",
		"-name a -data-dir=name":  "serve --name a --data-dir=name",
		"-quota-backend-bytes -1": "serve --quota-backend-bytes -1",
		"-version":                "--version",
		"-h":                      "-h",
		"snapshot status -w json": "snapshot status -w json",
	} {
		require.Equal(t, strings.Fields(expected), addImplicitServe(expandSingleDashFlags(strings.Fields(commandLine))), "command line %q", commandLine)
	}
}
