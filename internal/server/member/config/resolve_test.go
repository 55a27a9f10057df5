package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNegativeDurationsAreRefused(t *testing.T) {
	for _, flag := range []string{"--grpc-keepalive-min-time", "--grpc-keepalive-interval", "--grpc-keepalive-timeout", "--warning-unary-request-duration"} {
		_, err := Parse(flag + "=-1s")
		require.ErrorContains(t, err, flag+"=-1s must not be negative")
		_, err = Parse(flag + "=0")
		require.NoError(t, err)
	}
}

func TestNamesMustBeUTF8(t *testing.T) {
	for _, argument := range []string{"--name=m\xe4", "--initial-cluster=default=http://localhost:2380,m\xe4=http://b:1"} {
		_, err := Parse(argument)
		require.ErrorContains(t, err, `"m\xe4" is not valid UTF-8`)
	}
	_, err := Parse("--name=mä")
	require.NoError(t, err)
}
