package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterIDIsHexadecimal(t *testing.T) {
	for _, text := range []string{"ef37ad9dc622a7c4", " 0XEF37AD9DC622A7C4\r"} {
		var id ClusterID
		require.NoError(t, id.Set(text))
		require.Equal(t, "ef37ad9dc622a7c4", id.String())
	}
	for _, text := range []string{"", "0", "production", "17237436991929493444"} {
		require.ErrorContains(t, new(ClusterID).Set(text), "hexadecimal digits", text)
	}
}
