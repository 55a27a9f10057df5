//go:build s3

package backup_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/localcluster"
	"levee.example/levee/internal/transfer/backup"
	"levee.example/levee/internal/transfer/backup/objectstore"
)

// startS3Server starts SeaweedFS from PATH with the bucket "backups", and puts its credentials into the environment.
func startS3Server(t *testing.T) (endpoint string) {
	directory, accessKey, secretKey := t.TempDir(), rand.Text(), rand.Text()
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(directory, "absent"))
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities":[{"name":"test","actions":["Admin","Read","Write","List"],"credentials":[{"accessKey":%q,"secretKey":%q}]}]}`, accessKey, secretKey), 0o600))
	arguments := []string{
		"server", "-dir", directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100",
		"-s3", "-s3.config", configPath, "-s3.port.iceberg=0", "-s3.localSocket", filepath.Join(directory, "s3"), "-filer.localSocket", filepath.Join(directory, "filer"),
	}
	var address string
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		ports, err := localcluster.ReserveFreePorts()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, ports.Close()) })
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports.ClientPort), fmt.Sprintf("-%s.port.grpc=%d", service, ports.PeerPort))
		address = fmt.Sprint("127.0.0.1:", ports.ClientPort)
	}
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir = directory
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of t.Context() has killed the process.
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}))
	}, waitTimeout, 100*time.Millisecond)
	return "http://" + address
}

func TestBucket(t *testing.T) {
	endpoint := startS3Server(t)
	openStore := func(t *testing.T, location string) objectstore.Store {
		store, err := objectstore.Open(location, endpoint)
		require.NoError(t, err)
		return store
	}
	runLargeObject := func(t *testing.T, f *fixture) {
		expected := make([]byte, 40<<20)
		_, _ = rand.Read(expected)
		require.NoError(t, f.options.Store.ReplaceObject(t.Context(), "snapshots/large", io.NewSectionReader(bytes.NewReader(expected), 0, int64(len(expected)))))
		content, err := f.options.Store.OpenObject(t.Context(), "snapshots/large")
		require.NoError(t, err)
		actual, err := io.ReadAll(content)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
	runMissingSegment := func(t *testing.T, f *fixture) {
		stopRecording := f.startRecording()
		f.putKey("key", "value")
		f.waitUntilArchived()
		stopRecording()
		names := f.listObjects("changes")
		require.NoError(t, f.options.Store.DeleteObject(t.Context(), names[len(names)-1]))
		f.requireExtractError(backup.Point{}, names[len(names)-1]+": the object is missing")
	}
	for name, run := range map[string]func(*testing.T, *fixture){
		"restores": runRandomRestores, "writers": runSecondWriter, "retention": runRetention, "multipart": runLargeObject, "missing": runMissingSegment,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.options.Store = openStore(t, "s3://backups/clusters/"+name+"/")
			run(t, f)
		})
	}

	f := newFixture(t)
	f.options.Store, f.options.WorkDirectory = openStore(t, "s3://absent"), t.TempDir()
	require.ErrorContains(t, backup.Record(t.Context(), f.options), "bucket does not exist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	f.options.Store = openStore(t, "s3://backups")
	require.ErrorContains(t, backup.Record(t.Context(), f.options), "signature")
}
