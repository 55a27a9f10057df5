package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginsAreTheSameInEverySpelling(t *testing.T) {
	for _, text := range []string{`"https://a.example/, "`, `[https://a.example]`, `{"https://a.example": {}}`} {
		config, err := Parse("--config-file", writeFile(t, "cors: "+text))
		require.NoError(t, err, text)
		require.Equal(t, StringList{"https://a.example"}, config.Gateway.AllowedOrigins)
	}
	_, err := Parse("--cors=a.example")
	require.ErrorContains(t, err, "expected * or SCHEME://HOST[:PORT]")
}
