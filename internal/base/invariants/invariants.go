// Package invariants has assertions that only a build with the tag "invariants"
// evaluates. `make test` sets the tag.
//
// Guard each call, so that other builds evaluate neither the condition nor the arguments:
//
//	if invariants.Enabled {
//		invariants.Assert(sizeBytes <= limitBytes, "sizeBytes %d > limitBytes %d", sizeBytes, limitBytes)
//	}
package invariants

import "fmt"

// Assert panics with the formatted message if condition is false.
func Assert(condition bool, format string, arguments ...any) {
	if !condition {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}
