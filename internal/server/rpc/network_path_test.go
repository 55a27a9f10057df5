package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowNetworkMakesAPathSlow(t *testing.T) {
	slow, fast := pathSample{26e6, 600e3, 224 * time.Millisecond, 119e6}, pathSample{300e6, 2e6, sweepInterval, 1.2e9}
	betweenPages := pathSample{17e6, 0, 144 * time.Millisecond, 800e6}
	for name, test := range map[string]struct {
		samples []pathSample
		isSlow  bool
	}{
		"a stream at 1 Gbit/s":      {[]pathSample{slow}, true},
		"pages at 1 Gbit/s":         {[]pathSample{slow, betweenPages}, true},
		"outliers at 10 Gbit/s":     {[]pathSample{fast, slow}, false},
		"a busy client on loopback": {[]pathSample{{21e6, 259e3, 96 * time.Millisecond, 736e6}}, false},
		"small events":              {[]pathSample{{1e6, 1000, sweepInterval, 1e6}}, false},
		"an unreachable client":     {[]pathSample{{0, 200e3, sweepInterval, 0}}, false},
	} {
		var path networkPath
		require.Equal(t, test.isSlow, slices.ContainsFunc(slices.Repeat(test.samples, 4), path.addSample), name)
	}
}
