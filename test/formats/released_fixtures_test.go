package formats

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// releasedArchiveHashes maps each released version to the SHA-256 of its archiveName.
var releasedArchiveHashes = map[string]string{
	"0.1.0": "250435e43d0fd363f34366cb3dcb92771bd0c1d9ba01aec3eacc74e118092c0f",
	"0.2.0": "f7fd814dbab7edc9b848ee5d02a3903f6d712b42b33dac2453e8a1787eba43ad",
	"0.3.0": "f74bceb6fbb2a6da10aa43534dcebe9d5ed6676cd3d75d53949e4177c54d52ae",
	"0.4.0": "130751415ba07a80fa58f9751de23c648365eb00af5212e9845e016afd21742a",
	"0.5.0": "5ae4516176b4ac8a6f963d8ce8b45a44595fe17af4225ab29658e2faaa333c78",
}

func TestReleasedFixturesAreUnchanged(t *testing.T) {
	for release, expectedHash := range releasedArchiveHashes {
		contents, err := os.ReadFile(filepath.Join("testdata", release, archiveName))
		require.NoError(t, err)
		require.Equal(t, expectedHash, fmt.Sprintf("%x", sha256.Sum256(contents)), "the fixtures of release %s were regenerated", release)
	}
}
