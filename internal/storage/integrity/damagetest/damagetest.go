// Package damagetest damages the files of a data directory as a bad disk or an incomplete copy would.
package damagetest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const blockSizeBytes = 4096

// Kind is a way to damage a file.
type Kind string

// StaleBlock copies a block from the same offset of another file of the same kind, and writes zeros where that has none.
const (
	FlippedBit Kind = "flipped bit"
	StaleBlock Kind = "stale block"
	Truncation Kind = "truncation"
	Deletion   Kind = "deletion"
)

// Target is a kind of file or directory. Pattern is relative to the data directory.
type Target struct {
	Name, Pattern string
	Kinds         []Kind
}

// AllKinds apply to a file that is not empty.
var AllKinds = []Kind{FlippedBit, StaleBlock, Truncation, Deletion}

// GenerationTargets is everything in a generation.
var GenerationTargets = []Target{
	{"segment", "generation-*/log/*.log", AllKinds},
	{"run", "generation-*/store/values/*.run", AllKinds},
	{"value manifest", "generation-*/store/values/MANIFEST", AllKinds},
	{"table", "generation-*/store/index/*.sst", AllKinds},
	{"index manifest", "generation-*/store/index/MANIFEST-*", AllKinds},
	{"index options", "generation-*/store/index/OPTIONS-*", AllKinds},
	{"index marker", "generation-*/store/index/marker.*", []Kind{Deletion}},
	{"directory of the store", "generation-*/store/*", []Kind{Deletion}},
	{"directory of the generation", "generation-*/*", []Kind{Deletion}},
}

// DamageFile damages a random match of pattern below directory, in place, so open descriptors see the result.
func DamageFile(t testing.TB, random *rand.Rand, directory, pattern string, kind Kind) {
	for {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		// A running member can have deleted the file, or not have written it yet.
		if err := damagePath(random, paths[0], paths[1:], kind); !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
			t.Logf("%s of %s", kind, paths[0])
			return
		}
	}
}

func damagePath(random *rand.Rand, path string, otherPaths []string, kind Kind) error {
	if kind == Deletion {
		return os.RemoveAll(path)
	}
	contents, err := os.ReadFile(path)
	usedSizeBytes := len(bytes.TrimRight(contents, "\x00"))
	if err != nil {
		return err
	} else if usedSizeBytes == 0 {
		return os.ErrNotExist
	}
	offset := random.IntN(usedSizeBytes)
	replacement := []byte{contents[offset] ^ 1<<random.IntN(8)}
	switch kind {
	case Truncation:
		return os.Truncate(path, int64(offset))
	case StaleBlock:
		var stale []byte
		if len(otherPaths) > 0 {
			if stale, err = os.ReadFile(otherPaths[0]); err != nil {
				return err
			}
		}
		offset -= offset % blockSizeBytes
		replacement = slices.Concat(stale, make([]byte, len(contents)))[offset:min(offset+blockSizeBytes, len(contents))]
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(replacement, int64(offset))
	return errors.Join(err, file.Close())
}

// ReadTree returns the contents of each file below directory, apart from locks, which hold no data.
func ReadTree(t testing.TB, directory string) map[string]string {
	contentsByPath := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "LOCK" {
			return err
		}
		contents, err := os.ReadFile(path)
		contentsByPath[path] = string(contents)
		return err
	}))
	return contentsByPath
}
