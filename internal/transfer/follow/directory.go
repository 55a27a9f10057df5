package follow

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// createSessionDirectory returns a new directory for the files of session. It deletes those of earlier sessions, which a kill leaves behind.
func (m *migration) createSessionDirectory(session uint32) (string, error) {
	prefix := fmt.Sprintf("levee-migrate-%016x-", m.targetClusterID)
	name := fmt.Sprintf("%s%010d", prefix, session)
	path := filepath.Join(m.workDirectory, name)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(m.workDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Name() < name {
			// This fails only while the owner still adds files, and that owner then deletes them.
			_ = os.RemoveAll(filepath.Join(m.workDirectory, entry.Name()))
		}
	}
	return path, err
}
