package auth

import "slices"

// maxTokenKeyCount is part of the format. A member adds one key for each start of its process.
const maxTokenKeyCount = 128

// TokenKey is the Ed25519 public key of a process that issues simple tokens.
// The private key never leaves that process, so no disk or backup can forge a token.
type TokenKey [32]byte

// HasTokenKey reports whether tokens that key verifies are valid.
func (s *State) HasTokenKey(key TokenKey) bool { return slices.Contains(s.tokenKeys, key) }

// AddTokenKey returns a state with key, and without the oldest key if there are too many.
func (s *State) AddTokenKey(key TokenKey) *State {
	if s.HasTokenKey(key) {
		return s
	}
	next := *s
	next.tokenKeys = slices.Concat(s.tokenKeys[max(0, len(s.tokenKeys)+1-maxTokenKeyCount):], []TokenKey{key})
	return &next
}
