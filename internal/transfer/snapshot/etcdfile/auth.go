package etcdfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/auth"
)

// namedRecord is the pointer to a user or a role.
type namedRecord[Record any] interface {
	*Record
	proto.Message
	GetName() []byte
}

// ReadAuth returns the users and roles.
func (f *File) ReadAuth() (auth.Dump, error) {
	revision, revisionErr := f.pages.getValue(f.auth, "authRevision")
	users, usersErr := readRecords[authpb.User](f, f.users)
	roles, rolesErr := readRecords[authpb.Role](f, f.roles)
	dump := auth.Dump{IsEnabled: f.IsAuthEnabled, Users: users, Roles: roles}
	if len(revision) == 8 {
		dump.Revision = binary.BigEndian.Uint64(revision)
	}
	return dump, errors.Join(revisionErr, usersErr, rolesErr)
}

func readRecords[Record any, Pointer namedRecord[Record]](f *File, rows bucket) (records []Pointer, err error) {
	var sizeBytes uint64
	err = f.pages.walkBucket(rows, false, func(key, value []byte) error {
		if sizeBytes += uint64(len(value)) + rowOverheadBytes; sizeBytes > f.pages.maxBufferBytes {
			return fmt.Errorf("%w: its users or roles have more than %d bytes", ErrValuesTooLarge, f.pages.maxBufferBytes)
		}
		record := Pointer(new(Record))
		if proto.Unmarshal(value, record) != nil || !bytes.Equal(record.GetName(), key) {
			return fmt.Errorf("%w: invalid user or role %.200q", ErrDamaged, key)
		}
		records = append(records, record)
		return nil
	})
	return records, err
}

// AddAuth stores the users and roles.
func (w *Writer) AddAuth(dump auth.Dump) error {
	isEnabled := []byte{0}
	if dump.IsEnabled {
		isEnabled[0] = 1
	}
	if err := w.addRow("auth", []byte("authEnabled"), isEnabled); err != nil {
		return err
	}
	if err := w.addRow("auth", []byte("authRevision"), binary.BigEndian.AppendUint64(nil, dump.Revision)); err != nil {
		return err
	}
	if err := addRecords(w, "authUsers", dump.Users); err != nil {
		return err
	}
	return addRecords(w, "authRoles", dump.Roles)
}

func addRecords[Record any, Pointer namedRecord[Record]](w *Writer, bucketName string, records []Pointer) error {
	for _, record := range records {
		value, err := proto.Marshal(record)
		if err != nil {
			return err
		}
		if err := w.addRow(bucketName, record.GetName(), value); err != nil {
			return err
		}
	}
	return nil
}
