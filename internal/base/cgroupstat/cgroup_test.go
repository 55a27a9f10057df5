package cgroupstat

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func writeFiles(t *testing.T, directory string, files map[string]string) {
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content+"\n"), 0o600))
	}
}

// newMockCgroup returns the cgroup slice/service of a hierarchy that consists of files.
func newMockCgroup(t *testing.T, isUnified bool, files map[string]string) Cgroup {
	mountPoint := t.TempDir()
	writeFiles(t, mountPoint, files)
	return Cgroup{Directory: filepath.Join(mountPoint, "slice", "service"), IsUnified: isUnified, mountPoint: mountPoint}
}

func TestCgroupWithoutTheControllerIsMeasuredAtTheLimitHolder(t *testing.T) {
	cgroup := newMockCgroup(t, true, map[string]string{
		"slice/service/cgroup.procs": "1", "slice/memory.max": "4096", "slice/memory.high": "max", "slice/memory.current": "1000",
		"slice/memory.stat": "anon 500\nfile 300\nsock 40\nslab_reclaimable 60\nkernel_stack 10\nfile_dirty 20\nfile_writeback 5\nshmem 7",
	})
	_, err := cgroup.ReadMemory()
	require.ErrorIs(t, err, os.ErrNotExist)

	limits, err := cgroup.ReadLimits()
	require.NoError(t, err)
	memory, err := limits.Holder.ReadMemory()
	require.NoError(t, err)
	require.Equal(t, Memory{AnonymousBytes: 500, KernelBytes: 100, SocketBytes: 40, DirtyBytes: 25, SharedMemoryBytes: 7}, memory)
}

func TestLimitsAreTheLowestOfAllAncestors(t *testing.T) {
	const unlimitedV1 = "9223372036854771712"
	for name, test := range map[string]struct {
		isUnified                  bool
		files                      map[string]string
		hardBytes, throttlingBytes int64
		holder                     string
	}{
		"no limit":           {true, map[string]string{"slice/service/memory.max": "max"}, NoLimit, NoLimit, "slice/service"},
		"own limit":          {true, map[string]string{"slice/service/memory.max": "100", "slice/memory.max": "200"}, 100, NoLimit, "slice/service"},
		"equal limits":       {true, map[string]string{"slice/service/memory.max": "100", "slice/memory.max": "100"}, 100, NoLimit, "slice"},
		"lower memory.high":  {true, map[string]string{"slice/service/memory.max": "100", "memory.high": "90"}, 100, 90, ""},
		"v1 without a limit": {false, map[string]string{"slice/memory.limit_in_bytes": unlimitedV1, "memory.stat": "hierarchical_memory_limit " + unlimitedV1}, NoLimit, NoLimit, "slice/service"},
		"v1 parent":          {false, map[string]string{"slice/service/memory.limit_in_bytes": unlimitedV1, "slice/memory.limit_in_bytes": "100"}, 100, NoLimit, "slice"},
		"v1 hidden ancestor": {false, map[string]string{"memory.limit_in_bytes": unlimitedV1, "memory.stat": "hierarchical_memory_limit 100"}, 100, NoLimit, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cgroup := newMockCgroup(t, test.isUnified, test.files)
			holder := cgroup
			holder.Directory = filepath.Join(cgroup.mountPoint, test.holder)
			limits, err := cgroup.ReadLimits()
			require.NoError(t, err)
			require.Equal(t, Limits{HardBytes: test.hardBytes, ThrottlingBytes: test.throttlingBytes, Holder: holder}, limits)
		})
	}
}

func TestMalformedFilesAreErrors(t *testing.T) {
	cgroup := newMockCgroup(t, true, map[string]string{"slice/service/memory.stat": "anon many", "slice/memory.max": "1G"})
	_, err := cgroup.ReadMemory()
	require.ErrorContains(t, err, `row "anon"`)
	_, err = cgroup.ReadLimits()
	require.ErrorContains(t, err, "memory.max")
}

func TestCgroupIsFoundBelowTheRootOfItsMount(t *testing.T) {
	directory := t.TempDir()
	writeFiles(t, directory, map[string]string{"unified/slice/cgroup.procs": "1", "memory/child/cgroup.procs": "1"})
	mounts := []*mountinfo.Info{
		{FSType: "cgroup2", Root: "/", Mountpoint: filepath.Join(directory, "unified")},
		{FSType: "cgroup", Root: "/docker/0123", Mountpoint: filepath.Join(directory, "memory"), VFSOptions: "rw,memory"},
	}
	memberships := []procfs.Cgroup{{Path: "/slice"}, {HierarchyID: 4, Controllers: []string{"memory"}, Path: "/docker/0123/child"}}
	cgroup, err := findCgroup("memory", memberships, mounts)
	require.NoError(t, err)
	require.Equal(t, Cgroup{Directory: filepath.Join(directory, "memory", "child"), mountPoint: mounts[1].Mountpoint}, cgroup)

	cgroup, err = findCgroup("memory", memberships[:1], mounts)
	require.NoError(t, err)
	require.Equal(t, Cgroup{Directory: filepath.Join(directory, "unified", "slice"), IsUnified: true, mountPoint: mounts[0].Mountpoint}, cgroup)

	memberships[1].Path = "/docker"
	_, err = findCgroup("memory", memberships, mounts)
	require.ErrorContains(t, err, "not mounted")
}

func TestCPULimitIsTheLowestOfAllAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		isUnified bool
		files     map[string]string
		coreCount float64
	}{
		"no limit":           {true, map[string]string{"slice/service/cpu.max": "max 100000"}, math.Inf(1)},
		"parent":             {true, map[string]string{"slice/service/cpu.max": "400000 100000", "slice/cpu.max": "75000 50000"}, 1.5},
		"v1 without a limit": {false, map[string]string{"slice/cpu.cfs_quota_us": "-1", "slice/cpu.cfs_period_us": "100000"}, math.Inf(1)},
		"v1 parent":          {false, map[string]string{"slice/cpu.cfs_quota_us": "300000", "slice/cpu.cfs_period_us": "100000"}, 3},
	} {
		coreCount, err := newMockCgroup(t, test.isUnified, test.files).ReadCPULimit()
		require.NoError(t, err, name)
		require.Equal(t, test.coreCount, coreCount, name)
	}
}
