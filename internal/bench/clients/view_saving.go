package clients

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/bench/workload"
)

// SavedViews is the outcome of SaveViews.
type SavedViews struct {
	// Revisions has the revision of each controller's checkpoint.
	Revisions []int64
	Records   ReaderResult
}

// SaveViews writes a checkpoint for each controller, at times that are spread evenly over config.Traffic.MaxViewAge.
func (s *Service) SaveViews(config Config, saved *SavedViews) error {
	group, controllers := newReaderGroup(s.ctx, config), config.Traffic.GenerateControllers()
	group.formatKeys()
	// One reader for each range stands in for the controllers' earlier lives, which would need a storm of full lists.
	indexesByRange := map[workload.KeyRange][]int{}
	for index, controller := range controllers {
		keyRange := controller[0].Range
		if indexesByRange[keyRange] = append(indexesByRange[keyRange], index); len(indexesByRange[keyRange]) == 1 {
			if err := group.addConnection("view saver", group.newControllerConnection(controller), controller); err != nil {
				return err
			}
		}
	}
	saved.Revisions = make([]int64, len(controllers))
	var firstLists sync.WaitGroup
	var savers errgroup.Group
	firstLists.Add(len(indexesByRange))
	for _, saver := range group.getReaders() {
		savers.Go(func() error {
			path, indexes := filepath.Join(config.ViewDirectory, saver.name), indexesByRange[saver.Range]
			saver.saveViewAt(path, 0)
			firstLists.Done()
			firstLists.Wait()
			startTime := group.clock.GetTime()
			for rank, index := range indexes {
				saved.Revisions[index] = saver.saveViewAt(path, startTime+config.Traffic.MaxViewAge*time.Duration(rank)/time.Duration(max(1, len(indexes)-1)))
				// The next save replaces path with another file.
				if err := os.Link(path, config.getViewPath(index)); err != nil {
					return fmt.Errorf("%s saved no checkpoint, which needs Levee 0.4.0 or later: %w", saver.name, err)
				}
			}
			return nil
		})
	}
	err := savers.Wait()
	saved.Records = group.stopReaders()
	return err
}

// saveViewAt runs Mirror until its first commit after saveTime, and returns the revision that it saves then.
func (r *reader) saveViewAt(path string, saveTime time.Duration) int64 {
	ctx, cancel := context.WithCancel(r.group.ctx)
	defer cancel()
	return r.mirrorWithCheckpoint(ctx, path, func() {
		// The confirmation of a watch commits the loaded revision again.
		if r.group.clock.GetTime() >= saveTime && r.firstListTime.Swap(0) != 0 {
			cancel()
		}
	})
}

func (c Config) getViewPath(controllerIndex int) string {
	return filepath.Join(c.ViewDirectory, fmt.Sprint("controller ", controllerIndex))
}

// formatKeys sets g.keys if the readers use checkpoints.
func (g *readerGroup) formatKeys() {
	if g.config.ViewDirectory == "" {
		return
	}
	g.keys = make([]string, g.keyspace.ObjectCount)
	var prefixes sync.WaitGroup
	for prefixIndex := range g.keyspace.ObjectPrefixCount {
		prefixes.Go(func() {
			for keyRange := g.keyspace.GetPrefixRange(prefixIndex); keyRange.First < keyRange.End; keyRange.First++ {
				g.keys[keyRange.First] = g.keyspace.FormatKey(keyRange.First)
			}
		})
	}
	prefixes.Wait()
}

// CompactHistory compacts at revision. It requires a Traffic.CompactionInterval of zero.
func (s *Service) CompactHistory(revision int64, _ *None) error {
	return s.writer.Load().compactHistory(s.ctx, revision)
}
