package workload

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/workload/kubeobjects"
)

// DataSet selects the content of the objects.
type DataSet string

// The data sets.
const (
	// DataSetSynthetic is JSON-like text with the traffic's sizes and compression ratio.
	DataSetSynthetic DataSet = "synthetic"
	// DataSetPods is Pods, as kube-apiserver stores them.
	DataSetPods DataSet = "pods"
	// DataSetMix is three Pods for each ConfigMap and each encrypted Secret.
	DataSetMix DataSet = "mix"
	// DataSetFleet has Pods of 15 kB as the first tenth of its objects. The others are synthetic.
	DataSetFleet DataSet = "fleet"
)

const fleetPodSizeBytes, fleetObjectsPerPod = 15_000, 10

type dataSetProperties struct {
	meanObjectSizeBytes int
	// compressionRatio is that of MinLZ on single values.
	compressionRatio float64
	// shard is the largest set of objects that is generated from one seed. A data set has more
	// shards as it grows, not larger Deployments, so its compression ratio does not depend on its size.
	shard kubeobjects.Options
}

func (d DataSet) getProperties() (_ dataSetProperties, isKnown bool) {
	properties, isKnown := map[DataSet]dataSetProperties{
		DataSetSynthetic: {meanObjectSizeBytes: 3000, compressionRatio: 2.5},
		DataSetPods:      {7000, 2.0, kubeobjects.Options{PodCount: 20_000, DeploymentCount: 3000}},
		DataSetMix:       {5850, 1.7, kubeobjects.Options{PodCount: 20_000, DeploymentCount: 1000, ConfigMapCount: 6666, SecretCount: 6666}},
		DataSetFleet:     {3200, 2.5, kubeobjects.Options{PodCount: 20_000, DeploymentCount: 3000, ExtraContainerCount: 3}},
	}[d]
	return properties, isKnown
}

// SetDataSet changes the content of the objects, and keeps their total size. It
// also keeps the bytes per second of the object writes, unless there are no heartbeats.
func (t *Traffic) SetDataSet(dataSet DataSet) {
	properties, isKnown := dataSet.getProperties()
	if isKnown && dataSet != t.DataSet {
		countFactor := float64(t.MeanObjectSizeBytes) / float64(properties.meanObjectSizeBytes)
		t.ObjectCount = ScaleCount(t.ObjectCount, countFactor)
		if t.HeartbeatFraction > 0 {
			t.HeartbeatFraction = max(0, 1-(1-t.HeartbeatFraction)*countFactor)
		}
		t.MeanObjectSizeBytes, t.CompressionRatio = properties.meanObjectSizeBytes, properties.compressionRatio
	}
	t.DataSet = dataSet
}

// getKubernetesObjectCount requires a data set other than DataSetSynthetic.
func (t Traffic) getKubernetesObjectCount() int {
	if t.DataSet == DataSetFleet {
		return t.ObjectCount / fleetObjectsPerPod
	}
	return t.ObjectCount
}

// getMeanSizeBytes returns the expected size of the objects in keyRange.
func (t Traffic) getMeanSizeBytes(keyRange KeyRange) int {
	if t.DataSet != DataSetFleet {
		return t.MeanObjectSizeBytes
	}
	syntheticSizeBytes := (fleetObjectsPerPod*t.MeanObjectSizeBytes - fleetPodSizeBytes) / (fleetObjectsPerPod - 1)
	podCount := max(0, min(keyRange.End, t.getKubernetesObjectCount())-keyRange.First)
	return syntheticSizeBytes + (fleetPodSizeBytes-syntheticSizeBytes)*podCount/(keyRange.End-keyRange.First)
}

// ScaleCount returns count times factor, rounded and at least 1.
func ScaleCount(count int, factor float64) int { return max(1, int(math.Round(float64(count)*factor))) }

// ValueSource produces the values of a traffic's writes. It is safe for concurrent use.
type ValueSource struct {
	synthetic *ValueGenerator
	seed      uint64
	// objects holds the loaded Kubernetes objects by key index. The keys after them have synthetic values.
	objects []storedObject
	// buffers holds a *[]byte for each concurrent call of storedObject.readObject.
	buffers sync.Pool
}

// NewValueSource generates all objects of a Kubernetes data set, and holds them in memory.
func (t Traffic) NewValueSource() *ValueSource {
	source := &ValueSource{synthetic: NewValueGenerator(t.Seed, t.CompressionRatio), seed: t.Seed}
	properties, _ := t.DataSet.getProperties()
	shard := properties.shard
	maxShardLength := shard.PodCount + shard.ConfigMapCount + shard.SecretCount
	if maxShardLength == 0 {
		return source
	}
	source.objects, source.buffers.New = make([]storedObject, t.getKubernetesObjectCount()), func() any { return new([]byte) }
	random := t.newRandom(objectStream)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	// No shard spans two prefixes, so every prefix has the data set's proportions.
	for prefixIndex := range t.ObjectPrefixCount {
		keyRange := t.GetKeyspace().GetPrefixRange(prefixIndex)
		prefixObjects := source.objects[min(keyRange.First, len(source.objects)):min(keyRange.End, len(source.objects))]
		shardCount := (len(prefixObjects) + maxShardLength - 1) / maxShardLength
		for shardIndex := range shardCount {
			objects := prefixObjects[shardIndex*len(prefixObjects)/shardCount : (shardIndex+1)*len(prefixObjects)/shardCount]
			options := kubeobjects.Options{
				ExtraContainerCount: shard.ExtraContainerCount,
				Seed:                random.Uint64(),
				DeploymentCount:     max(1, shard.DeploymentCount*len(objects)/maxShardLength),
				ConfigMapCount:      shard.ConfigMapCount * len(objects) / maxShardLength,
				SecretCount:         shard.SecretCount * len(objects) / maxShardLength,
			}
			options.PodCount = len(objects) - options.ConfigMapCount - options.SecretCount
			group.Go(func() error {
				for index, object := range kubeobjects.GenerateObjects(options) {
					objects[index].data = object.Value
				}
				if t.DataSet == DataSetFleet {
					compressObjects(objects)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No task returns an error.
	return source
}

// GenerateValue returns the value of the Put write, and its checksum.
func (s *ValueSource) GenerateValue(write Write, writeID uint64, sendTime time.Duration) (value []byte, checksum uint32) {
	if write.KeyIndex >= len(s.objects) {
		return s.synthetic.AppendValue(nil, writeID, sendTime, write.SizeBytes)
	}
	buffer := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(buffer)
	body := s.objects[write.KeyIndex].readObject(buffer)
	if !write.IsLoad {
		body = kubeobjects.UpdateObject(rand.New(rand.NewPCG(s.seed, writeID)), body)
	}
	return appendValue(nil, writeID, sendTime, body)
}
