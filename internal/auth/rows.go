package auth

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/storage/mvcc"
)

// docs/internals/formats/commands.md specifies the rows.
const (
	rowFormatVersion = 1
	settingsRowKey   = "settings"
	// revisionPairBytes is the size of the two revisions that start a user's row and the settings row.
	revisionPairBytes = 16
)

var errRowSize = errors.New("invalid size")

// RecordReader is the part of mvcc.Store that holds the state.
type RecordReader interface {
	VisitRecords(table mvcc.Table, visit func(key, value []byte) bool) error
}

// RecordWriter is the part of mvcc.Writer that stores the state.
type RecordWriter interface {
	SetRecord(table mvcc.Table, key, value []byte)
	DeleteRecord(table mvcc.Table, key []byte)
}

// WriteChanges turns the rows of previous into those of s.
func (s *State) WriteChanges(writer RecordWriter, previous *State) {
	writer.SetRecord(mvcc.TableAuthSettings, []byte(settingsRowKey), s.encodeSettings())
	writeTableChanges(writer, mvcc.TableUsers, previous.users, s.users)
	writeTableChanges(writer, mvcc.TableRoles, previous.roles, s.roles)
}

func writeTableChanges[Entry entry](writer RecordWriter, id mvcc.Table, previous, next table[Entry]) {
	next.visitChanges(previous,
		func(changed Entry) { writer.SetRecord(id, changed.getName(), changed.encodeRow()) },
		func(removed Entry) { writer.DeleteRecord(id, removed.getName()) })
}

// LoadState reads the state of a store that is not being written.
func LoadState(reader RecordReader) (*State, error) {
	settings, settingsErr := readRows(reader, mvcc.TableAuthSettings, decodeSettings)
	users, usersErr := readRows(reader, mvcc.TableUsers, decodeUser)
	roles, rolesErr := readRows(reader, mvcc.TableRoles, decodeRole)
	if err := errors.Join(settingsErr, usersErr, rolesErr); err != nil {
		return nil, fmt.Errorf("load users and roles: %w", err)
	}
	state := NewState()
	if len(settings) > 0 {
		state = settings[0]
	}
	state.users, state.roles = newTable(users), newTable(roles)
	return state, nil
}

func readRows[Row any](reader RecordReader, id mvcc.Table, decode func(fields []byte) (Row, error)) (rows []Row, err error) {
	visitErr := reader.VisitRecords(id, func(key, value []byte) bool {
		var row Row
		if len(value) == 0 || value[0] != rowFormatVersion {
			err = fmt.Errorf("row %q of table %d is not in format version %d", key, id, rowFormatVersion)
		} else if row, err = decode(value[1:]); err != nil {
			err = fmt.Errorf("row %q of table %d: %w", key, id, err)
		}
		rows = append(rows, row)
		return err == nil
	})
	return rows, errors.Join(visitErr, err)
}

func beginRow(revisions ...uint64) []byte {
	row := []byte{rowFormatVersion}
	for _, revision := range revisions {
		row = binary.BigEndian.AppendUint64(row, revision)
	}
	return row
}

// appendMessage cannot fail, because every string in message comes from a decoded message, and so is valid UTF-8.
func appendMessage(row []byte, message proto.Message) []byte {
	row, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(row, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return row
}

func (s *State) encodeSettings() []byte {
	row := append(beginRow(s.revision, s.disabledRevision), 0)
	if s.isEnabled {
		row[len(row)-1] = 1
	}
	for _, key := range s.tokenKeys {
		row = append(row, key[:]...)
	}
	return row
}

func decodeSettings(fields []byte) (*State, error) {
	const keysOffset = revisionPairBytes + 1
	if len(fields) < keysOffset || (len(fields)-keysOffset)%len(TokenKey{}) != 0 {
		return nil, errRowSize
	}
	state := &State{revision: binary.BigEndian.Uint64(fields), disabledRevision: binary.BigEndian.Uint64(fields[8:]), isEnabled: fields[revisionPairBytes] != 0}
	for key := range slices.Chunk(fields[keysOffset:], len(TokenKey{})) {
		state.tokenKeys = append(state.tokenKeys, TokenKey(key))
	}
	return state, nil
}

func (u *user) encodeRow() []byte {
	return appendMessage(beginRow(u.passwordRevision, u.revocationRevision), u.record)
}

func decodeUser(fields []byte) (*user, error) {
	if len(fields) < revisionPairBytes {
		return nil, errRowSize
	}
	decoded := &user{record: new(authpb.User), passwordRevision: binary.BigEndian.Uint64(fields), revocationRevision: binary.BigEndian.Uint64(fields[8:])}
	return decoded, proto.Unmarshal(fields[revisionPairBytes:], decoded.record)
}

func (r *role) encodeRow() []byte { return appendMessage(beginRow(), r.record) }

func decodeRole(fields []byte) (*role, error) {
	var record authpb.Role
	if err := proto.Unmarshal(fields, &record); err != nil {
		return nil, err
	}
	return newRole(record.Name, record.KeyPermission), nil
}
