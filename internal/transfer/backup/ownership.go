package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/storage/mvcc"
)

const (
	lockName = "lock"
	// A running writer replaces the head within activeIntervalCount intervals, and within maxResumptionDelay.
	activeIntervalCount = 3
	// maxTakeoverDelay limits the wait for a head that states no time, or whose writer's clock is ahead.
	maxTakeoverDelay = 6 * time.Second
	// maxResumptionDelay limits the wait of a command with the archive's own IDs, which is usually a restart.
	maxResumptionDelay = time.Minute
)

// lockEmptyDirectory creates the directory at path or deletes its contents, unless another command holds its lock. Closing the result unlocks it.
func lockEmptyDirectory(path string) (_ io.Closer, err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	// NFS locks only a file that is open for writing.
	lock, err := os.OpenFile(filepath.Join(path, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, lock.Close())
		}
	}()
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	lockedFile, lockedErr := lock.Stat()
	// The previous holder removes the file before it unlocks it.
	currentFile, currentErr := os.Stat(lock.Name())
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Join(lockedErr, currentErr) == nil && !os.SameFile(lockedFile, currentFile) {
		return nil, fmt.Errorf("%w: it has locked %s", ErrOtherWriter, path)
	} else if err = errors.Join(err, lockedErr, currentErr); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name() != lockName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
		}
	}
	return lock, err
}

// checkSuccession returns an error unless the cluster, which is at revision, may continue the archive that ends with last by the segment open.
func (r *recorder) checkSuccession(ctx context.Context, archive *catalog, last, open segmentRecord, revision mvcc.Revision) error {
	archived := last.LastRevision
	if newest := archive.getNewestSnapshot(); newest.firstIndex >= last.ChainIndex {
		archived = max(archived, newest.Revision)
	}
	// The source may return, and an archive that has moved to its standby would miss its writes whenever the copy stops.
	if followedID, err := r.reader.ReadFollowedClusterID(ctx); err != nil {
		return err
	} else if followedID != 0 && followedID == last.ClusterID && followedID != open.ClusterID && (r.hasWrittenHead || revision < archived) {
		return fmt.Errorf("the archive's cluster %x does not answer, and cluster %x at revision %d is its standby", followedID, open.ClusterID, revision)
	}
	if revision < archived && !open.isRollbackOf(last) {
		// A cluster that was restored with its revisions skips the later ones only at its first write.
		if isSkipped, err := r.reader.IsRevisionSkipped(ctx, archived); err != nil {
			return err
		} else if !isSkipped {
			return fmt.Errorf("%w: the archive has revision %d, and cluster %x has only %d", ErrOtherCluster, archived, r.reader.GetClusterID(), revision)
		}
	}
	if archive.getLastIndex() == 0 || r.ownsArchive {
		return nil
	}
	delay := min(time.Until(archive.head.DueTime), archive.head.DueTime.Sub(archive.head.WriteTime))
	if last.ClusterID == open.ClusterID && !open.isRollbackOf(last) && !archive.head.DueTime.IsZero() {
		// A clone of several members has the same IDs.
		delay = min(delay, maxResumptionDelay)
	} else {
		delay = max(delay, min(activeIntervalCount*r.Interval, maxTakeoverDelay))
	}
	if delay <= 0 {
		return nil
	}
	r.logger.Info("checking that the archive's previous command has stopped", "duration", delay)
	if err := wait.SleepFor(ctx, delay); err != nil {
		return err
	}
	current, err := readCatalog(ctx, r.Store)
	if err == nil && (current.head != archive.head || current.getLastIndex() != archive.getLastIndex()) {
		return fmt.Errorf("%w: it records cluster %x", ErrOtherWriter, last.ClusterID)
	}
	return err
}

type digest [sha256.Size]byte

func computeDigest(content io.Reader) (digest, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return digest(hash.Sum(nil)), err
}

// createSegmentObject is Store.CreateObject. It tells the segment of another writer from an upload of this command whose response was lost.
func (r *recorder) createSegmentObject(ctx context.Context, name string, content *io.SectionReader) error {
	uploadErr := r.Store.CreateObject(ctx, name, content)
	if uploadErr == nil {
		clear(r.uncertainDigests)
		return nil
	}
	uploaded, err := computeDigest(io.NewSectionReader(content, 0, content.Size()))
	if r.uncertainDigests[uploaded] = true; err != nil || !errors.Is(uploadErr, fs.ErrExist) {
		return errors.Join(uploadErr, err)
	}
	var stored digest
	err = readObject(ctx, r.Store, name, func(content io.Reader) (err error) {
		stored, err = computeDigest(content)
		return err
	})
	switch {
	case err != nil || stored == uploaded:
		return err
	case r.uncertainDigests[stored]:
		return fmt.Errorf("an earlier upload of %s has succeeded after its failure", name)
	}
	return fmt.Errorf("%w: %s exists", ErrOtherWriter, name)
}
