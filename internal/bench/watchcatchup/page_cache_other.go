//go:build !linux

package watchcatchup

import (
	"errors"
	"fmt"
	"os"
)

func dropCleanPages(*os.File) error {
	return fmt.Errorf("evict the page cache outside Linux: %w", errors.ErrUnsupported)
}
