package consensus

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/diskio"
)

// GetDefaultStateDirectory returns the durable directory of the current user. It may not exist yet.
func GetDefaultStateDirectory() (string, error) {
	if stateHome := os.Getenv("XDG_STATE_HOME"); stateHome != "" {
		return filepath.Join(stateHome, "levee"), nil
	}
	home := os.Getenv("HOME")
	if home == "" {
		// systemd sets no HOME for a service without User=.
		account, err := user.Current()
		if err != nil {
			return "", err
		}
		home = account.HomeDir
	}
	return filepath.Join(home, ".local", "state", "levee"), nil
}

// createStateDirectory returns directory, or the default if it is empty, once that is writable.
func createStateDirectory(directory string) (_ string, err error) {
	if directory == "" {
		if directory, err = GetDefaultStateDirectory(); err != nil {
			return "", err
		}
	}
	if err := diskio.CreateDirectory(vfs.Default, directory); err != nil {
		return "", err
	}
	if err := unix.Access(directory, unix.W_OK); err != nil {
		return "", fmt.Errorf("%q is not writable: %w", directory, err)
	}
	return directory, nil
}

// checkStateDirectoryLifetime returns an error if a reboot or a new container erases stateDirectory, but not dataDirectory.
func checkStateDirectoryLifetime(stateDirectory, dataDirectory string) error {
	isStateVolatile, stateErr := isVolatileDirectory(stateDirectory, os.Getpid())
	isDataVolatile, dataErr := isVolatileDirectory(dataDirectory, os.Getpid())
	if err := errors.Join(stateErr, dataErr); err != nil || !isStateVolatile || isDataVolatile {
		return err
	}
	return fmt.Errorf("%q is in memory or in the container's own file system", stateDirectory)
}
