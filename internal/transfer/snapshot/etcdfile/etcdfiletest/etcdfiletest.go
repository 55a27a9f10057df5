// Package etcdfiletest creates etcd databases for tests.
package etcdfiletest

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/transfer/snapshot/etcdfile"
)

// CreateDatabase returns the path of a database with incompressible values, one in each revision.
// The second revision overwrites the key of the first. The file has no final SHA-256.
func CreateDatabase(t testing.TB, putCount, valueSizeBytes int) string {
	path := filepath.Join(t.TempDir(), "etcd.db")
	database, err := etcdfile.Create(path, 0, 32<<20)
	require.NoError(t, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSizeBytes)
	for index := range putCount {
		sequence := mvcc.Sequence{Revision: mvcc.Revision(2 + index)}
		version := mvcc.Version{ValueSizeBytes: len(value), Key: fmt.Appendf(nil, "/key/%08d", index), Sequence: sequence, CreateRevision: sequence.Revision, VersionNumber: 1}
		if index == 1 {
			version.Key, version.CreateRevision, version.VersionNumber = []byte("/key/00000000"), 2, 2
		}
		_, _ = random.Read(value) // It never returns an error.
		require.NoError(t, database.AddEvent(etcdfile.EncodeEventKey(sequence, false), version.AppendKeyValue(nil, value, 0)))
	}
	require.NoError(t, database.Close())
	return path
}
