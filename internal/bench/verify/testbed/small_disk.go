package testbed

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"levee.example/levee/internal/tools/localcluster"
)

const (
	// smallDiskBytes is the size of a sparse file, of which only the written part takes space.
	smallDiskBytes = 3 << 30
	// mountScript holds its mount namespace, and with it the mount and the loop device, until its input ends.
	mountScript = `mkfs.ext4 -q -m 0 -E lazy_journal_init=1 "$1" && mount -o loop,noinit_itable "$1" "$2" && echo && exec cat`
)

// SmallDisk is an ext4 file system in a file. A tmpfs would count against a member's
// memory. It is mounted in the namespace of a child process, so it ends with this process.
type SmallDisk struct {
	// directory holds the image and the mount point. rootPath reaches the file system from outside the namespace.
	directory, rootPath string
	holder              *exec.Cmd
	holderInput         io.Closer
}

// MountDisk creates directory, and a SmallDisk in it. It needs root and a loop device. The caller must call Close.
func MountDisk(directory string) (_ *SmallDisk, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	imagePath, mountPoint := filepath.Join(directory, "image"), filepath.Join(directory, "mount")
	if err := errors.Join(os.MkdirAll(mountPoint, 0o700), os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, smallDiskBytes)); err != nil {
		return nil, err
	}
	var errorOutput bytes.Buffer
	holder := exec.Command("unshare", "--mount", "sh", "-c", mountScript, "sh", imagePath, mountPoint)
	holder.Stderr = &errorOutput
	input, inputErr := holder.StdinPipe()
	output, outputErr := holder.StdoutPipe()
	if err = errors.Join(inputErr, outputErr, holder.Start()); err == nil {
		if _, readErr := bufio.NewReader(output).ReadString('\n'); readErr == nil {
			return &SmallDisk{directory, fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, mountPoint), holder, input}, nil
		}
		err = holder.Wait()
	}
	return nil, errors.Join(fmt.Errorf("mount a file system on a loop device, which needs root: %w: %q", err, &errorOutput), os.RemoveAll(directory))
}

// Close unmounts and deletes the file system.
func (d *SmallDisk) Close() error {
	return errors.Join(d.holderInput.Close(), d.holder.Wait(), os.RemoveAll(d.directory))
}

func (d *SmallDisk) getDataPath() string   { return filepath.Join(d.rootPath, "data") }
func (d *SmallDisk) getFillerPath() string { return filepath.Join(d.rootPath, "filler") }

// MoveDataIn replaces the data directory of a stopped member with a link to a copy on the disk.
func (d *SmallDisk) MoveDataIn(member *localcluster.Member) error {
	if err := os.CopyFS(d.getDataPath(), os.DirFS(member.DataDirectory)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(member.DataDirectory), os.Symlink(d.getDataPath(), member.DataDirectory))
}

// MoveDataOut reverses MoveDataIn.
func (d *SmallDisk) MoveDataOut(member *localcluster.Member) error {
	return errors.Join(os.Remove(member.DataDirectory), os.CopyFS(member.DataDirectory, os.DirFS(d.getDataPath())))
}

// FillSpace takes all free space, as another program would, and returns nil after a write has failed with ENOSPC.
func (d *SmallDisk) FillSpace() error {
	filler, err := os.OpenFile(d.getFillerPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	// This fails, and keeps the blocks that it has allocated.
	_ = fileutil.Preallocate(filler, smallDiskBytes, true)
	for block := make([]byte, 4<<10); err == nil; {
		_, err = filler.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = nil
	}
	return errors.Join(err, filler.Close())
}

// FreeSpace reverses FillSpace.
func (d *SmallDisk) FreeSpace() error { return os.RemoveAll(d.getFillerPath()) }
