package expectedfailure

import (
	"errors"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailingCaseRunsInChildProcess(t *testing.T) {
	t.Run("name with (special) characters", func(t *testing.T) {
		Run(t, `revision 42`, func(t *testing.T) { t.Fatalf("revision %d", 6*7) })
	})
}

func TestOnlyTheExpectedResultIsAccepted(t *testing.T) {
	exitError := errors.New("exit status 1")
	for _, testCase := range []struct {
		mayPass       bool
		output        string
		exitError     error
		expectedError string
	}{
		{false, "stale read", exitError, ""},
		{true, "stale read", exitError, ""},
		{true, "PASS", nil, ""},
		{false, "PASS", nil, "the case passed"},
		{false, "panic", exitError, "does not match"},
		{true, "panic", exitError, "does not match"},
	} {
		_, err := expectation{regexp.MustCompile("stale read"), testCase.mayPass}.checkResult(testCase.output, testCase.exitError)
		if testCase.expectedError == "" {
			require.NoError(t, err, "%+v", testCase)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, "%+v", testCase)
		}
	}
}
