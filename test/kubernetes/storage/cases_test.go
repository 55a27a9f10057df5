package storage

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/component-base/featuregate"
)

type caseFunction = func(context.Context, *testing.T, *fixture)

// withStore adapts a function of the suite whose only parameter is a store interface.
func withStore[Store storage.Interface](run func(context.Context, *testing.T, Store)) caseFunction {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, any(f).(Store)) }
}

// withCallCounts adapts a function of the suite that counts requests.
func withCallCounts(run func(context.Context, *testing.T, storage.Interface, suite.CallsValidation)) caseFunction {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, f, f.checkCallCounts) }
}

// withCompaction adapts a function of the suite that compacts.
func withCompaction(run func(context.Context, *testing.T, storage.Interface, suite.Compaction)) caseFunction {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, f, f.compactHistory) }
}

// withSynchronousCreate adapts a watch-list function of the suite.
func withSynchronousCreate(run func(context.Context, *testing.T, storage.Interface)) caseFunction {
	return func(ctx context.Context, t *testing.T, f *fixture) { run(ctx, t, synchronousCreator{f}) }
}

// detachedCreator is for a case that gives Create the context whose deadline is the normal end of its watch.
type detachedCreator struct{ storage.Interface }

func (c detachedCreator) Create(ctx context.Context, key string, object, result runtime.Object, ttl uint64) error {
	// That deadline is also the most that one Create could take.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
	defer cancel()
	return c.Interface.Create(ctx, key, object, result, ttl)
}

// getTestCases returns every test function of the suite. Writes pass through the
// watch cache unchanged, so they are tested only directly.
func getTestCases(usesRangeStream bool) []testCase {
	return slices.Concat(getWriteCases(), getReadCases(usesRangeStream), getWatchCases(), getCorruptObjectCases())
}

func getWriteCases() []testCase {
	return []testCase{
		{name: "Create", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestCreate(ctx, t, f, f.checkStoredObject)
		}},
		{name: "CreateWithTTL", layers: bothLayers, run: withStore(suite.RunTestCreateWithTTL)},
		{name: "CreateWithKeyExist", layers: direct, run: withStore(suite.RunTestCreateWithKeyExist)},
		{name: "UnconditionalDelete", layers: bothLayers, run: withStore(suite.RunTestUnconditionalDelete)},
		{name: "ConditionalDelete", layers: bothLayers, run: withStore(suite.RunTestConditionalDelete)},
		{name: "DeleteWithSuggestion", layers: direct, run: withStore(suite.RunTestDeleteWithSuggestion)},
		{name: "DeleteWithSuggestionAndConflict", layers: direct, run: withStore(suite.RunTestDeleteWithSuggestionAndConflict)},
		{name: "DeleteWithConflict", layers: direct, run: withStore(suite.RunTestDeleteWithConflict)},
		{name: "DeleteWithSuggestionOfDeletedObject", layers: direct, run: withStore(suite.RunTestDeleteWithSuggestionOfDeletedObject)},
		{name: "ValidateDeletionWithSuggestion", layers: direct, run: withStore(suite.RunTestValidateDeletionWithSuggestion)},
		{name: "ValidateDeletionWithOnlySuggestionValid", layers: direct, run: withStore(suite.RunTestValidateDeletionWithOnlySuggestionValid)},
		{name: "PreconditionalDeleteWithSuggestion", layers: direct, run: withStore(suite.RunTestPreconditionalDeleteWithSuggestion)},
		{name: "PreconditionalDeleteWithOnlySuggestionPass", layers: direct, run: withStore(suite.RunTestPreconditionalDeleteWithOnlySuggestionPass)},
		{name: "GuaranteedUpdate", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestGuaranteedUpdate(ctx, t, f, f.checkStoredObject)
		}},
		{name: "GuaranteedUpdateWithTTL", layers: bothLayers, run: withStore(suite.RunTestGuaranteedUpdateWithTTL)},
		{name: "GuaranteedUpdateChecksStoredData", layers: direct, run: withStore(suite.RunTestGuaranteedUpdateChecksStoredData)},
		{name: "GuaranteedUpdateWithConflict", layers: bothLayers, run: withStore(suite.RunTestGuaranteedUpdateWithConflict)},
		{name: "GuaranteedUpdateWithSuggestionAndConflict", layers: direct, run: withStore(suite.RunTestGuaranteedUpdateWithSuggestionAndConflict)},
		{name: "TransformationFailure", layers: direct, run: withStore(suite.RunTestTransformationFailure)},
		{name: "KeySchema", layers: bothLayers, run: withStore(suite.RunTestKeySchema)},
	}
}

func getReadCases(usesRangeStream bool) []testCase {
	// With this gate on, the compactor's own read would be counted as a request.
	withoutCompactorReads := map[featuregate.Feature]bool{features.ListFromCacheSnapshot: false}
	return []testCase{
		{name: "Get", layers: bothLayers, isSerial: true, run: withStore(suite.RunTestGet)},
		{name: "List", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestList(ctx, t, f, f.compactHistory, false, f.lists)
			require.Equal(t, usesRangeStream, f.reads.GetStreamReadsAndReset() > 0, "use of RangeStream")
		}},
		{name: "List", layers: cached, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestList(ctx, t, f, f.compactHistory, true, f.lists)
		}},
		{name: "ConsistentList", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestConsistentList(ctx, t, f, f.increaseRevision, false, true, false)
		}},
		{name: "ConsistentList", layers: cached, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestConsistentList(ctx, t, f, f.increaseRevision, true, true, true)
		}},
		{name: "GetListNonRecursive", layers: bothLayers, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestGetListNonRecursive(ctx, t, f.increaseRevision, f)
		}},
		{name: "GetListRecursivePrefix", layers: bothLayers, run: withStore(suite.RunTestGetListRecursivePrefix)},
		{name: "ListContinuation", layers: direct, gates: withoutCompactorReads, run: withCallCounts(suite.RunTestListContinuation)},
		{name: "ListPaginationRareObject", layers: direct, gates: withoutCompactorReads, run: withCallCounts(suite.RunTestListPaginationRareObject)},
		{name: "ListContinuationWithFilter", layers: direct, gates: withoutCompactorReads, run: withCallCounts(suite.RunTestListContinuationWithFilter)},
		{name: "ListInconsistentContinuation", layers: direct, run: withCompaction(suite.RunTestListInconsistentContinuation)},
		{name: "ListResourceVersionMatch", layers: direct, run: withStore(suite.RunTestListResourceVersionMatch)},
		{name: "ListPaging", layers: bothLayers, run: withStore(suite.RunTestListPaging)},
		{name: "NamespaceScopedList", layers: bothLayers, run: withStore(suite.RunTestNamespaceScopedList)},
		{name: "CompactRevision", layers: bothLayers, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestCompactRevision(ctx, t, f, f.increaseRevision, f.compactHistory)
		}},
		{name: "Stats", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestStats(ctx, t, f, f.codec, f.transformer, false)
		}},
		// The cache supplies the keys for the size estimate.
		{name: "Stats", layers: cached, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestStats(ctx, t, f, f.codec, f.transformer, true)
		}},
	}
}

func getWatchCases() []testCase {
	return []testCase{
		{name: "Watch", layers: bothLayers, run: withStore(suite.RunTestWatch)},
		{name: "WatchFromZero", layers: direct, run: withCompaction(suite.RunTestWatchFromZero)},
		{name: "DeleteTriggerWatch", layers: bothLayers, run: withStore(suite.RunTestDeleteTriggerWatch)},
		{name: "WatchFromNonZero", layers: bothLayers, run: withStore(suite.RunTestWatchFromNonZero)},
		{name: "DelayedWatchDelivery", layers: bothLayers, run: withStore(suite.RunTestDelayedWatchDelivery)},
		{name: "WatchError", layers: direct, run: withStore(suite.RunTestWatchError)},
		{name: "WatchContextCancel", layers: direct, run: withStore(suite.RunTestWatchContextCancel)},
		{name: "WatcherTimeout", layers: bothLayers, run: withStore(suite.RunTestWatcherTimeout)},
		{name: "WatchDeleteEventObjectHaveLatestRV", layers: bothLayers, run: withStore(suite.RunTestWatchDeleteEventObjectHaveLatestRV)},
		{name: "WatchInitializationSignal", layers: bothLayers, run: withStore(suite.RunTestWatchInitializationSignal)},
		{name: "ProgressNotify", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunOptionalTestProgressNotify(ctx, t, f, f.increaseRevision)
		}},
		{name: "ClusterScopedWatch", layers: bothLayers, isClusterScoped: true, run: withStore(suite.RunTestClusterScopedWatch)},
		{name: "NamespaceScopedWatch", layers: bothLayers, run: withStore(suite.RunTestNamespaceScopedWatch)},
		{name: "WatchDispatchBookmarkEvents", layers: direct, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestWatchDispatchBookmarkEvents(ctx, t, f, false)
		}},
		{name: "WatchDispatchBookmarkEvents", layers: cached, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestWatchDispatchBookmarkEvents(ctx, t, f, true)
		}},
		{name: "WatchBookmarksWithCorrectResourceVersion", layers: cached, isSerial: true, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestOptionalWatchBookmarksWithCorrectResourceVersion(ctx, t, detachedCreator{f})
		}},
		{name: "SendInitialEventsBackwardCompatibility", layers: bothLayers, run: withStore(suite.RunSendInitialEventsBackwardCompatibility)},
		{name: "WatchSemantics", layers: bothLayers, isSerial: true, run: withSynchronousCreate(suite.RunWatchSemantics)},
		{name: "WatchSemanticInitialEventsExtended", layers: bothLayers, isSerial: true, run: withSynchronousCreate(suite.RunWatchSemanticInitialEventsExtended)},
		{name: "WatchListMatchSingle", layers: bothLayers, isSerial: true, run: withSynchronousCreate(suite.RunWatchListMatchSingle)},
		{name: "WatchErrorIsBlockingFurtherEvents", layers: direct, run: withStore(suite.RunWatchErrorIsBlockingFurtherEvents)},
	}
}

func getCorruptObjectCases() []testCase {
	allowed := map[featuregate.Feature]bool{features.AllowUnsafeMalformedObjectDeletion: true}
	forbidden := map[featuregate.Feature]bool{features.AllowUnsafeMalformedObjectDeletion: false}
	return []testCase{
		{name: "DeleteWithConflictAndMissingExpectedError", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, f, f.codec.isFailing.Store)
		}},
		{name: "DeleteExpectedTransformError", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.setTransformerFailing)
		}},
		{name: "DeleteExpectedDecodeError", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, f, f.codec.isFailing.Store)
		}},
		{name: "DeleteWithSuggestionAndMissingExpectedError", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, f)
		}},
		{name: "GetListWithErrorAggregation", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			f.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(f.Interface, podResource)
			suite.RunTestGetListWithErrorAggregation(ctx, t, f, getCorruptObjectError(t))
		}},
		{name: "GetListWithoutErrorAggregation", layers: direct, gates: forbidden, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestGetListWithoutErrorAggregation(ctx, t, f, getCorruptObjectError(t))
		}},
		{name: "WatchWithUnsafeDelete", layers: direct, gates: allowed, run: func(ctx context.Context, t *testing.T, f *fixture) {
			suite.RunTestWatchWithUnsafeDelete(ctx, t, f, getCorruptObjectError(t))
		}},
	}
}
