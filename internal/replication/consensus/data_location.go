package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A volume that is not mounted leaves an empty data directory, like one that was emptied on purpose.
// Only the former moves the path to another device, so a file beside the witness records both.

func (n *Node) getLocationFilePath() string {
	return filepath.Join(n.options.WitnessDirectory, n.witnessName+".location")
}

func (n *Node) getDataLocation() (device, path string, err error) {
	if path, err = filepath.Abs(n.options.DataDirectory); err != nil {
		return "", "", err
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", "", fmt.Errorf("read the device number of %q: %w", path, err)
	}
	return fmt.Sprint(status.Dev), path, nil
}

func (n *Node) recordDataLocation() error {
	device, path, err := n.getDataLocation()
	if err != nil {
		return err
	}
	return os.WriteFile(n.getLocationFilePath(), []byte(device+" "+path), 0o600)
}

func (n *Node) hasFileSystemChanged() (bool, error) {
	recorded, err := os.ReadFile(n.getLocationFilePath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	lastDevice, lastPath, _ := strings.Cut(string(recorded), " ")
	device, path, err := n.getDataLocation()
	return path == lastPath && device != lastDevice, err
}
