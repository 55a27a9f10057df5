// Package witness stores one small record in a memory-backed file, which
// outlives a process but not a reboot. Comparing the record with the log
// distinguishes a restart from a data directory that was rolled back.
package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const formatVersion = 1

// ErrLocked means that another process holds the witness file.
var ErrLocked = errors.New("witness file is locked by another process")

// Record describes the last fsync of a verified member.
type Record struct {
	// IsValid is false once a start has found the disk older than the record.
	IsValid     bool
	ClusterID   uint64
	Token       [16]byte
	SyncCounter uint64
	VoterCount  uint32
}

type page struct {
	Version uint32
	BootID  [36]byte
	Record  Record
}

// File is an open, locked witness file. It is not safe for concurrent use.
type File struct {
	file   *os.File
	bootID [36]byte
	buffer []byte
}

// Open creates or opens the file at path and locks it.
func Open(path string) (*File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, fmt.Errorf("create witness directory: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open witness: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %q: %w", path, err), file.Close())
	}
	witness := &File{file: file}
	bootID, err := readBootID()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read boot ID: %w", err), file.Close())
	}
	copy(witness.bootID[:], bootID)
	return witness, nil
}

// IsLocked reports whether a File is open at path. It takes a shared lock, so concurrent calls do not see each other.
func IsLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	_ = file.Close() // Nothing was written.
	return errors.Is(err, unix.EWOULDBLOCK)
}

// Read returns the record, or nil if none was written since the machine booted.
func (f *File) Read() (*Record, error) {
	var stored page
	sizeBytes := binary.Size(stored)
	encoded := make([]byte, sizeBytes+crc32.Size)
	if _, err := f.file.ReadAt(encoded, 0); errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read witness: %w", err)
	}
	if _, err := binary.Decode(encoded, binary.LittleEndian, &stored); err != nil {
		return nil, fmt.Errorf("decode witness: %w", err)
	}
	if !bytes.Equal(appendChecksum(encoded[:sizeBytes:sizeBytes]), encoded) || stored.BootID != f.bootID {
		return nil, nil
	}
	if stored.Version != formatVersion {
		return nil, fmt.Errorf("witness %q has format version %d, expected %d", f.file.Name(), stored.Version, formatVersion)
	}
	return &stored.Record, nil
}

// Write replaces the record with one system call, so a killed process leaves
// the old record or the new one. A nil record deletes it.
func (f *File) Write(record *Record) error {
	if record == nil {
		return f.file.Truncate(0)
	}
	encoded, err := binary.Append(f.buffer[:0], binary.LittleEndian, &page{formatVersion, f.bootID, *record})
	if err != nil {
		return fmt.Errorf("encode witness: %w", err)
	}
	f.buffer = appendChecksum(encoded)
	if _, err := f.file.WriteAt(f.buffer, 0); err != nil {
		return fmt.Errorf("write witness: %w", err)
	}
	return nil
}

// Close unlocks the file and keeps its content.
func (f *File) Close() error { return f.file.Close() }

func appendChecksum(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// Memory holds the record in the process. A member that uses it recovers after every restart.
type Memory struct{ record *Record }

// Read returns the last record written.
func (m *Memory) Read() (*Record, error) { return m.record, nil }

// Write replaces the record.
func (m *Memory) Write(record *Record) error {
	m.record = record
	return nil
}
