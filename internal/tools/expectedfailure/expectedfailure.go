// Package expectedfailure runs the tests of open bugs. docs/known-issues.md is the index of those bugs.
//
// A failure of a testing.T cannot be undone, so the case runs in a child process of the test binary.
package expectedfailure

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// childVariable is set in the child process.
const childVariable = "LEVEE_EXPECTED_FAILURE_CHILD"

// Run runs test, and requires that it fails with output that matches the regular expression failurePattern.
// Any other failure fails t, and so does a pass. The call must be the whole body of t, apart from t.Parallel.
func Run(t *testing.T, failurePattern string, test func(t *testing.T)) {
	t.Helper()
	runInChild(t, expectation{failurePattern: regexp.MustCompile(failurePattern)}, test)
}

// RunIntermittent is Run for a bug that depends on timing: a pass is reported, and does not fail t.
func RunIntermittent(t *testing.T, failurePattern string, test func(t *testing.T)) {
	t.Helper()
	runInChild(t, expectation{failurePattern: regexp.MustCompile(failurePattern), mayPass: true}, test)
}

type expectation struct {
	failurePattern *regexp.Regexp
	mayPass        bool
}

func runInChild(t *testing.T, expected expectation, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		t.Run("case", test)
		return
	}
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool {
		return strings.HasPrefix(argument, "-test.") && !strings.HasPrefix(argument, "-test.timeout=")
	})
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], slices.Concat([]string{"-test.v", "-test.run=" + namePattern}, arguments)...)
	command.Env = append(os.Environ(), childVariable+"=1")
	output, exitError := command.CombinedOutput()
	if exitError == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+"/case ") {
		t.Skipf("%s", output)
	}
	result, err := expected.checkResult(string(output), exitError)
	if err != nil {
		t.Fatalf("%s\n%v", output, err)
	}
	t.Logf("%s\n%s", output, result)
}

// checkResult describes the result of the child process, or returns an error if it is not the expected one.
func (e expectation) checkResult(output string, exitError error) (string, error) {
	switch {
	case exitError == nil && e.mayPass:
		return "PASSED: the intermittent bug did not show in this run", nil
	case exitError == nil:
		return "", fmt.Errorf("the case passed, expected a failure that matches %q: if the bug is fixed, remove the expectation and the known issue", e.failurePattern)
	case !e.failurePattern.MatchString(output):
		return "", fmt.Errorf("the case failed (%w) with output that does not match %q", exitError, e.failurePattern)
	}
	return "EXPECTED FAILURE: " + e.failurePattern.FindString(output), nil
}
