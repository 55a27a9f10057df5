package testbed

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"levee.example/levee/internal/tools/localcluster"
)

// All functions in this file require that the member is not running.

// ClearWitness does to the member's witness what a reboot does.
func ClearWitness(member *localcluster.Member) error {
	return errors.Join(os.RemoveAll(getWitnessDirectory(member)), os.Mkdir(getWitnessDirectory(member), 0o700))
}

// WipeMachine deletes everything that the member has stored: its data, its witness and its cluster record.
func (t *Testbed) WipeMachine(member *localcluster.Member) error {
	return errors.Join(t.WipeDisk(member), ClearWitness(member), os.RemoveAll(member.GetStateHome()))
}

func getCopyDirectory(member *localcluster.Member) string {
	return filepath.Clean(member.DataDirectory) + ".copy"
}

// SaveDisk copies the member's data directory for RestoreDisk.
func SaveDisk(member *localcluster.Member) error {
	return errors.Join(os.RemoveAll(getCopyDirectory(member)), os.CopyFS(getCopyDirectory(member), os.DirFS(member.DataDirectory)))
}

// RestoreDisk moves the copy of SaveDisk over the member's data directory.
func (t *Testbed) RestoreDisk(member *localcluster.Member) error {
	return errors.Join(t.WipeDisk(member), os.Rename(getCopyDirectory(member), member.DataDirectory))
}

// WipeDisk deletes the member's data directory.
func (t *Testbed) WipeDisk(member *localcluster.Member) error {
	t.updateState(member, func(state *memberState) { state.isCorrupt = false })
	return os.RemoveAll(member.DataDirectory)
}

// GetCorruptMembers returns the members whose directory has not been replaced
// since CorruptDisk. They may hold damage that they have not found yet.
func (t *Testbed) GetCorruptMembers() (members []*localcluster.Member) {
	for _, member := range t.GetMembers() {
		t.updateState(member, func(state *memberState) {
			if state.isCorrupt {
				members = append(members, member)
			}
		})
	}
	return members
}

// Damage is a way to corrupt a file.
type Damage string

// The kinds of damage.
const (
	DamageDelete    Damage = "delete"
	DamageTruncate  Damage = "truncate"
	DamageOverwrite Damage = "overwrite"
)

// CorruptDisk calls CorruptFile with a random file and damage.
func (t *Testbed) CorruptDisk(member *localcluster.Member, random *rand.Rand) (description string, err error) {
	files, err := ListFiles(member.DataDirectory)
	if err != nil || len(files) == 0 {
		return "", errors.Join(fmt.Errorf("find a file to corrupt in %q", member.DataDirectory), err)
	}
	damages := []Damage{DamageDelete, DamageTruncate, DamageOverwrite, DamageOverwrite}
	return t.CorruptFile(member, files[random.IntN(len(files))], damages[random.IntN(len(damages))], random)
}

// CorruptFile damages one of the member's files at a random offset, and describes
// what it did. From then on the testbed restarts the member whenever it exits, as
// a service manager would.
func (t *Testbed) CorruptFile(member *localcluster.Member, file File, damage Damage, random *rand.Rand) (description string, err error) {
	t.updateState(member, func(state *memberState) { state.isCorrupt = true })
	offset := random.Int64N(max(file.SizeBytes, 1))
	switch {
	case damage == DamageDelete || file.SizeBytes == 0:
		return "deleted " + file.Path, os.Remove(file.Path)
	case damage == DamageTruncate:
		return fmt.Sprintf("truncated %s from %d to %d bytes", file.Path, file.SizeBytes, offset), os.Truncate(file.Path, offset)
	}
	content, err := os.ReadFile(file.Path)
	if err != nil {
		return "", err
	}
	damaged := content[offset:min(file.SizeBytes, offset+1<<random.IntN(13))]
	for i := range damaged {
		damaged[i] ^= byte(1 + random.IntN(255))
	}
	return fmt.Sprintf("changed %d bytes at offset %d of %d in %s", len(damaged), offset, file.SizeBytes, file.Path), os.WriteFile(file.Path, content, 0)
}

// File is a regular file.
type File struct {
	Path      string
	SizeBytes int64
}

// ListFiles returns the files under directory. It skips those that are deleted
// meanwhile, so it also works on the directory of a running member.
func ListFiles(directory string) (files []File, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && info.Mode().IsRegular() {
			files = append(files, File{path, info.Size()})
		}
		return err
	})
	return files, err
}
