package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	"sigs.k8s.io/yaml"
)

func TestBackupCommandsRefuseBadInput(t *testing.T) {
	replacer := strings.NewReplacer("ARCHIVE", t.TempDir(), "FILE", filepath.Join(t.TempDir(), "backup.db"))
	for commandLine, expectedText := range map[string]string{
		"backup verify":                         "expected a directory or s3://BUCKET/PREFIX",
		"backup verify --archive gs://bucket":   "expected a directory or s3://BUCKET/PREFIX",
		"backup verify --archive ARCHIVE":       "the archive has no snapshot",
		"backup extract FILE --archive ARCHIVE": "the archive has no snapshot",

		"backup verify --archive s3://bucket --s3-endpoint ftp://127.0.0.1": "expected https://HOST",
		"backup extract FILE --archive ARCHIVE --revision 0":                "--revision (0) must be positive",
		"backup extract FILE --archive ARCHIVE --time 2027-01-09T14:30:00":  "invalid time format",
		"snapshot restore FILE --revision -1":                               "--revision (-1) must be positive",
	} {
		_, err := runCommand(t, strings.Fields(replacer.Replace(commandLine))...)
		require.ErrorContains(t, err, expectedText, commandLine)
	}
}

func TestDeployedBackupCommandsParse(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/levee-backup.service")
	require.NoError(t, err)
	manifest, err := os.ReadFile("../../deploy/kubernetes/backup.yaml")
	require.NoError(t, err)
	var deployment appsv1.Deployment
	require.NoError(t, yaml.UnmarshalStrict([]byte(strings.ReplaceAll(string(manifest), "$(DOMAIN)", "levee.default.svc")), &deployment))
	unitArguments := strings.Fields(regexp.MustCompile(`(?m)^ExecStart=\S+ (.*)$`).FindStringSubmatch(string(unit))[1])
	for expectedEndpointCount, arguments := range map[int][]string{0: unitArguments, 5: deployment.Spec.Template.Spec.Containers[0].Args} {
		command, flags, err := newRootCommand().Find(arguments)
		require.NoError(t, err)
		require.Equal(t, "levee backup", command.CommandPath())
		require.NoError(t, command.ParseFlags(flags))
		endpoints, err := parseEndpoints(command.Flag("endpoints").Value.String(), true)
		require.NoError(t, err)
		require.Len(t, endpoints, expectedEndpointCount)
	}
}

func TestArchivesOfDifferentServersHaveDifferentWorkDirectories(t *testing.T) {
	archive := archiveFlags{location: "s3://backups/levee"}
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	firstName := archive.getWorkDirectoryName()
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:2")
	require.NotEqual(t, firstName, archive.getWorkDirectoryName())
}
