package follow

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// tokenFile is the path at which the target's last token outlasts a command, or "". After a change of the user's password
// in the source, the next command needs that token to give the target the new password, which invalidates it.
type tokenFile string

// newTokenFile returns a path of its own for each user and set of endpoints, so that no other cluster gets the token.
func newTokenFile(workDirectory string, target Cluster) tokenFile {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", target.User, slices.Sorted(slices.Values(target.Endpoints))))
	return tokenFile(filepath.Join(workDirectory, fmt.Sprintf("levee-token-%x", digest[:8])))
}

// writeToken replaces the file by one that only its owner can read.
func (f tokenFile) writeToken(token string) error {
	if f == "" || token == "" {
		return nil
	}
	directory := filepath.Dir(string(f))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "levee-token-")
	if err != nil {
		return err
	}
	_, err = file.WriteString(token)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), string(f))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// readToken returns "" if the file is missing or unreadable.
func (f tokenFile) readToken() string {
	token, _ := os.ReadFile(string(f))
	return string(token)
}

func (f tokenFile) removeToken() {
	_ = os.Remove(string(f)) // The token expires in any case.
}
