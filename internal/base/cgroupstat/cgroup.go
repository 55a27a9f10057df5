// Package cgroupstat locates cgroups of version 1 or 2, and reads their memory figures and limits.
// journal/cgroups.md says why it uses no cgroup library.
package cgroupstat

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
)

// Cgroup is a directory in a mounted cgroup hierarchy.
type Cgroup struct {
	Directory string
	// IsUnified means version 2.
	IsUnified bool
	// mountPoint is Directory or its outermost visible ancestor.
	mountPoint string
}

// FindOwn returns this process's cgroup in the hierarchy of the version 1 controller, or else in the unified hierarchy.
func FindOwn(controller string) (Cgroup, error) {
	process, err := procfs.Self()
	if err != nil {
		return Cgroup{}, err
	}
	memberships, err := process.Cgroups()
	if err != nil {
		return Cgroup{}, err
	}
	// procfs fails if any mount has a space in its options, and reads only the first MiB of the table.
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	if err != nil {
		return Cgroup{}, err
	}
	return findCgroup(controller, memberships, mounts)
}

func findCgroup(controller string, memberships []procfs.Cgroup, mounts []*mountinfo.Info) (Cgroup, error) {
	index := slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool { return slices.Contains(membership.Controllers, controller) })
	isUnified := index < 0
	if isUnified {
		index = slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool { return membership.HierarchyID == 0 })
	}
	if index < 0 {
		return Cgroup{}, fmt.Errorf("the process is in no cgroup with the %s controller", controller)
	}
	// The mount with the shortest Root shows the most ancestors.
	for _, mount := range slices.SortedStableFunc(slices.Values(mounts), func(a, b *mountinfo.Info) int { return len(a.Root) - len(b.Root) }) {
		hasController := slices.Contains(strings.Split(mount.VFSOptions, ","), controller)
		isHierarchy := isUnified && mount.FSType == "cgroup2" || !isUnified && mount.FSType == "cgroup" && hasController
		relativePath, err := filepath.Rel(mount.Root, memberships[index].Path)
		if !isHierarchy || err != nil || !filepath.IsLocal(relativePath) {
			continue
		}
		// A later mount can hide this one.
		directory := filepath.Join(mount.Mountpoint, relativePath)
		if _, err := os.Stat(directory); err == nil {
			return Cgroup{Directory: directory, IsUnified: isUnified, mountPoint: filepath.Clean(mount.Mountpoint)}, nil
		}
	}
	return Cgroup{}, fmt.Errorf("cgroup %q of the %s controller is not mounted", memberships[index].Path, controller)
}

// GetChild returns the child called name, which need not exist.
func (c Cgroup) GetChild(name string) Cgroup {
	c.Directory = filepath.Join(c.Directory, name)
	return c
}

// iterateAncestors yields c, and then its visible ancestors.
func (c Cgroup) iterateAncestors(yield func(Cgroup) bool) {
	for yield(c) && c.Directory != c.mountPoint {
		c.Directory = filepath.Dir(c.Directory)
	}
}

// readInteger returns defaultValue if the file is missing or contains "max".
func (c Cgroup) readInteger(fileName string, defaultValue int64) (int64, error) {
	path := filepath.Join(c.Directory, fileName)
	content, err := os.ReadFile(path)
	text := strings.TrimSpace(string(content))
	if errors.Is(err, os.ErrNotExist) || text == "max" {
		return defaultValue, nil
	}
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

// readCounters parses a file that has a name and an unsigned number on each line.
func (c Cgroup) readCounters(fileName string) (map[string]int64, error) {
	path := filepath.Join(c.Directory, fileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	counters := map[string]int64{}
	for line := range strings.Lines(string(content)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parse row %q of %s: %w", name, path, err)
		}
		counters[name] = int64(min(value, NoLimit))
	}
	return counters, nil
}
