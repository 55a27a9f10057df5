package regression

import (
	"fmt"
	"os"
	"testing"

	"levee.example/levee/internal/bench/verify/verifytest"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 2 && os.Args[1] == interceptCommand {
		fmt.Fprintln(os.Stderr, "start a member with intercepted disk calls:", executeIntercepted(os.Args[2], os.Args[3:]))
		os.Exit(1)
	}
	os.Exit(verifytest.RunTests(m))
}
