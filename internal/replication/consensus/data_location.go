package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/replication/consensus/protocol"
	"levee.example/levee/internal/storage/datadir"
)

// dataLocation tells a data directory that was emptied on purpose from a volume that
// is not mounted, which moves the path to another device, and from a mistyped path.
type dataLocation struct {
	Path   string `json:"path"`
	Device string `json:"device"`
}

func getDataLocation(dataDirectory string) (dataLocation, error) {
	path, err := filepath.Abs(dataDirectory)
	if err != nil {
		return dataLocation{}, err
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return dataLocation{}, fmt.Errorf("read the device number of %q: %w", path, err)
	}
	return dataLocation{Path: path, Device: fmt.Sprint(status.Dev)}, nil
}

// importLocationFile reads, if there is no record, the file that release 0.2.0 kept beside the witness at witnessPath.
// That file names no cluster, so it shows only a change of the device.
func (r *clusterRecorder) importLocationFile(witnessPath string) error {
	encoded, err := os.ReadFile(witnessPath + ".location")
	if r.record.ClusterID != 0 || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if device, path, _ := strings.Cut(string(encoded), " "); path == r.location.Path {
		r.record.Location = dataLocation{Path: path, Device: device}
	}
	return err
}

// findDataDirectoryMismatch returns the evidence that this member's data is not in its empty data directory, with the remedy, or "".
func (r *clusterRecorder) findDataDirectoryMismatch() string {
	last := r.record.Location
	if last.Path == "" || last == r.location {
		return ""
	}
	if last.Path == r.location.Path {
		return "it was on another file system at this member's last start: mount its volume or restore a backup"
	}
	// An identity that cannot be read may be this member's.
	encoded, err := datadir.ReadIdentityAt(last.Path)
	var identity protocol.Identity
	if err == nil && (json.Unmarshal(encoded, &identity) != nil || identity.Known.ClusterID != r.record.ClusterID) {
		return ""
	}
	return fmt.Sprintf("%q has this member's data of cluster %x: correct --data-dir", last.Path, r.record.ClusterID)
}
