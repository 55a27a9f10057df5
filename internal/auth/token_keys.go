package auth

import "slices"

// maxTokenKeyCount is part of the format. A member adds one key for each start of its process.
const maxTokenKeyCount = 128

// minRemainingKeyCount is the number of later keys that a newly issued token survives: those of 48 starts, and one replacement
// by each of 12 members. A process replaces its key once maxTokenKeyCount-minRemainingKeyCount others follow it.
// That exceeds the number of members, so replacements cause no further ones.
const minRemainingKeyCount = 48 + 12

// TokenKey is the Ed25519 public key of a process that issues simple tokens.
// The private key never leaves that process, so no disk or backup can forge a token.
type TokenKey [32]byte

// HasTokenKey reports whether tokens that key verifies are valid.
func (s *State) HasTokenKey(key TokenKey) bool { return slices.Contains(s.tokenKeys, key) }

// IsTokenKeyExpiring reports whether s has key, and drops it before minRemainingKeyCount further keys have been added.
func (s *State) IsTokenKeyExpiring(key TokenKey) bool {
	index := slices.Index(s.tokenKeys, key)
	return index >= 0 && maxTokenKeyCount-(len(s.tokenKeys)-index) < minRemainingKeyCount
}

// AddTokenKey returns a state with key, and without the oldest key if there are too many.
func (s *State) AddTokenKey(key TokenKey) *State {
	if s.HasTokenKey(key) {
		return s
	}
	next := *s
	next.tokenKeys = slices.Concat(s.tokenKeys[max(0, len(s.tokenKeys)+1-maxTokenKeyCount):], []TokenKey{key})
	return &next
}
