package archive

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/base/diskio"
	"levee.example/levee/internal/base/version"
)

func runDirectly(step func() error) error { return step() }

// createArchive writes random files with the given sizes, and returns their archive and contents.
func createArchive(t testing.TB, fs vfs.FS, directory string, sizes map[string]int) ([]byte, map[string][]byte) {
	contents := map[string][]byte{}
	for name, sizeBytes := range sizes {
		contents[name] = make([]byte, sizeBytes)
		_, err := rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(contents[name])
		require.NoError(t, err)
		path := fs.PathJoin(directory, name)
		require.NoError(t, diskio.CreateDirectory(fs, fs.PathDir(path)))
		require.NoError(t, diskio.ReplaceFile(fs, path, contents[name]))
	}
	files, err := ListFiles(fs, directory, "store")
	require.NoError(t, err)
	source, err := NewSource(fs, directory, &Manifest{AppliedIndex: 7, ClusterState: []byte{0, 255}, Files: files})
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, source.Write(&encoded, runDirectly))
	require.Equal(t, source.GetSizeBytes(), int64(encoded.Len()))
	return encoded.Bytes(), contents
}

func verifyArchive(encoded []byte) error {
	reader, err := NewReader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	return reader.Verify()
}

// sealHeader returns a header with valid checksums around any manifest.
func sealHeader(version uint32, manifest []byte) ([]byte, checksum) {
	var running checksum
	header := running.appendChecksum(byteOrder.AppendUint32(byteOrder.AppendUint32([]byte(Magic), version), uint32(len(manifest))))
	header = append(header, running.appendChecksum(slices.Clone(manifest))...)
	return header, running
}

func TestExtractedFilesAreEqualAndDurable(t *testing.T) {
	encoded, contents := createArchive(t, vfs.Default, t.TempDir(), map[string]int{
		"store/empty": 0, "store/a/one": 1, "store/a/b/chunk": chunkSizeBytes, "store/large": 2*writebackSizeBytes + 4097,
	})
	stream := bytes.NewBuffer(append(encoded, "next"...))
	reader, err := NewReader(stream)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 255}, reader.Manifest.ClusterState)
	fs := vfs.NewCrashableMem()
	require.NoError(t, reader.Extract(fs, "output", runDirectly))
	require.Equal(t, "next", stream.String())

	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	for name, expected := range contents {
		file, err := crashed.Open("output/" + name)
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	encoded, _ := createArchive(t, vfs.NewMem(), "input", map[string]int{"store/a": 30, "store/b": 31})
	require.NoError(t, verifyArchive(encoded))
	for offset := range encoded {
		require.ErrorIs(t, verifyArchive(encoded[:offset]), ErrDamaged, "truncated at %d", offset)
		damaged := slices.Clone(encoded)
		damaged[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, verifyArchive(damaged), ErrDamaged, "flipped at %d", offset)
	}
}

func TestSwappedChunksAreDetected(t *testing.T) {
	encoded, _ := createArchive(t, vfs.NewMem(), "input", map[string]int{"store/a": 2 * chunkSizeBytes})
	second := len(encoded) - chunkSizeBytes - checksumSizeBytes
	first := second - chunkSizeBytes - checksumSizeBytes
	require.ErrorIs(t, verifyArchive(slices.Concat(encoded[:first], encoded[second:], encoded[first:second])), ErrDamaged)
}

func TestInvalidManifestIsRefused(t *testing.T) {
	cases := [][]File{{{Name: "a"}, {Name: "a"}}, {{Name: "a", SizeBytes: -1}}, {{Name: "a", SizeBytes: 1 << 62}}}
	for _, name := range []string{"", ".", "..", "../a", "a/../../b", "/a", "a//b", "a/", `a\b`, "a\n", "a\x00", strings.Repeat("a", 300)} {
		cases = append(cases, []File{{Name: name}})
	}
	for _, files := range cases {
		manifest, err := json.Marshal(Manifest{Files: files})
		require.NoError(t, err)
		header, _ := sealHeader(uint32(version.Format1), manifest)
		_, err = NewReader(bytes.NewReader(header))
		require.ErrorIs(t, err, ErrDamaged, "%s", manifest)
	}
	header, _ := sealHeader(uint32(version.MaxFormat+1), nil)
	require.ErrorIs(t, verifyArchive(header), ErrUnsupportedVersion)
}

// FuzzExtract checks that no manifest creates a file outside the output directory.
func FuzzExtract(f *testing.F) {
	f.Add([]byte(`{"files":[{"name":"a/b","size_bytes":3},{"name":"c"}]}`), []byte("abc"))
	f.Add([]byte(`{"files":[{"name":"../b"}]}`), []byte{})
	f.Fuzz(func(t *testing.T, manifest, chunk []byte) {
		require.NotPanics(t, func() { _ = verifyArchive(manifest) })
		header, running := sealHeader(uint32(version.Format1), manifest)
		reader, err := NewReader(bytes.NewReader(append(header, running.appendChecksum(slices.Clone(chunk))...)))
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll("parent/output", 0o700))
		extractErr := reader.Extract(fs, "parent/output", runDirectly)
		for directory, expectedName := range map[string]string{"": "parent", "parent": "output"} {
			names, err := fs.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{expectedName}, names)
		}
		if extractErr == nil {
			files, err := ListFiles(fs, "parent", "output")
			require.NoError(t, err)
			require.Len(t, files, len(reader.Manifest.Files))
		}
	})
}
