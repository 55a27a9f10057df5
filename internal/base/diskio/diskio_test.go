package diskio

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsTheDirectoryOfAKilledProcess(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, fs.MkdirAll("/parent", 0o700))
	require.NoError(t, CreateDirectory(fs, "/parent/child"))
	_, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/parent/child")
	require.NoError(t, err)
}
