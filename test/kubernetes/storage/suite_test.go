package storage

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	etcdfeature "k8s.io/apiserver/pkg/storage/feature"
	utilfeature "k8s.io/apiserver/pkg/util/feature"
	"k8s.io/component-base/featuregate"
	featuregatetesting "k8s.io/component-base/featuregate/testing"

	"levee.example/levee/internal/server/member/membertest"
)

// layer is a set of the ways in which kube-apiserver reaches its storage.
type layer int

const (
	direct layer = 1 << iota
	cached
	bothLayers = direct | cached
)

// testCase is one function of the suite.
type testCase struct {
	name   string
	layers layer
	run    func(context.Context, *testing.T, *fixture)
	// gates are process-wide, so a case that has any runs alone.
	gates map[featuregate.Feature]bool
	// isSerial makes a case run alone because it sets gates itself, or because
	// its parallel subtests must start before a TTL ends.
	isSerial        bool
	isClusterScoped bool
}

func TestStorageSuite(t *testing.T) {
	binaryPath := membertest.BuildBinary(t)
	for _, usesRangeStream := range []bool{false, true} {
		t.Run(fmt.Sprintf("RangeStream=%t", usesRangeStream), func(t *testing.T) {
			featuregatetesting.SetFeatureGateDuringTest(t, utilfeature.DefaultFeatureGate, features.EtcdRangeStream, usesRangeStream)
			for _, testCase := range getTestCases(usesRangeStream) {
				if testCase.layers&direct != 0 {
					t.Run(testCase.name, func(t *testing.T) { runCase(t, testCase, direct, binaryPath) })
				}
				if testCase.layers&cached != 0 {
					t.Run("Cached"+testCase.name, func(t *testing.T) { runCase(t, testCase, cached, binaryPath) })
				}
			}
		})
	}
	// After one Unimplemented response, every store in the process silently falls back to Range.
	require.True(t, etcdfeature.DefaultFeatureSupportChecker.Supports(storage.RangeStream), "a store fell back from RangeStream to Range")
}

func runCase(t *testing.T, testCase testCase, layer layer, binaryPath string) {
	for gate, isEnabled := range testCase.gates {
		featuregatetesting.SetFeatureGateDuringTest(t, utilfeature.DefaultFeatureGate, gate, isEnabled)
	}
	if !testCase.isSerial && len(testCase.gates) == 0 {
		t.Parallel()
	}
	f := newFixture(t, binaryPath)
	if layer == cached && testCase.isClusterScoped {
		f.addWatchCache(t, storage.NoNamespaceKeyFunc)
	} else if layer == cached {
		f.addWatchCache(t, storage.NamespaceKeyFunc)
	}
	testCase.run(t.Context(), t, f)
}
