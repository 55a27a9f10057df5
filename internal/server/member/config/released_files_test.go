package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMappingIsAcceptedOnlyForAnIgnoredSetting(t *testing.T) {
	for _, content := range []string{`cors: {"*": {}}`, "host-whitelist: {}", "feature-gates: {A: true}", `log-rotation-config-json: {"maxsize": 100}`} {
		_, err := Parse("--config-file", writeFile(t, content))
		require.NoError(t, err, content)
	}
	for _, content := range []string{"data-dir: {a: b}", "wal-dir: {a: b}"} {
		_, err := Parse("--config-file", writeFile(t, content))
		require.ErrorContains(t, err, "cannot unmarshal !!map", content)
	}
}

func TestRetentionIsANumberInEverySpelling(t *testing.T) {
	for text, expected := range map[string]string{"1e+06": "1000000", "1.0": "1", "72": "72", "30m": "30m"} {
		config, err := Parse("--config-file", writeFile(t, "auto-compaction-retention: "+text))
		require.NoError(t, err, text)
		require.Equal(t, expected, config.AutoCompactionRetention)
	}
}
