package auth

import (
	"crypto/sha256"
	"encoding/hex"
)

// GetRootDigest is equal for two states in which the same passwords and certificates have the role root. It is empty while Auth is disabled.
func (s *State) GetRootDigest() string {
	if !s.isEnabled {
		return ""
	}
	hash := sha256.New()
	hash.Write(beginRow(s.disabledRevision))
	for _, candidate := range s.users.entries {
		if candidate.hasRole(rootName) {
			rowDigest := sha256.Sum256(candidate.encodeRow())
			hash.Write(rowDigest[:])
		}
	}
	return hex.EncodeToString(hash.Sum(nil))
}
