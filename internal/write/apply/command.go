package apply

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// commandFormatVersion is the first byte of every command.
const commandFormatVersion = 1

// commandKind is the second byte of every command. The values are part of the format.
type commandKind byte

const (
	commandTxn             commandKind = 1
	commandCompact         commandKind = 2
	commandGrantLease      commandKind = 3
	commandRemoveLeases    commandKind = 4
	commandActivateAlarm   commandKind = 5
	commandDeactivateAlarm commandKind = 6
	// commandWithPermit precedes the kind of another command.
	commandWithPermit  commandKind = 7
	commandChangeAuth  commandKind = 8
	commandAddTokenKey commandKind = 9
)

// operationKind is the low bits of an operation's first byte. The values are part of the format.
type operationKind byte

const (
	operationRange       operationKind = 1
	operationPut         operationKind = 2
	operationDeleteRange operationKind = 3
	operationTxn         operationKind = 4
)

// The remaining bits of an operation's first byte.
const (
	operationKindMask    byte = 0x0f
	flagPreviousKeyValue byte = 0x10
	flagIgnoreValue      byte = 0x20
	flagIgnoreLease      byte = 0x40
	flagReserved         byte = 0x80
)

// flagHasPut, in the flags byte of a Txn command, means that some branch contains a Put.
const flagHasPut byte = 0x01

// sectionLengthSizeBytes is the width of the length that precedes a section. It
// is fixed so that the encoder can write the content first.
const sectionLengthSizeBytes = 4

// ErrMalformedCommand means that a committed command does not follow the format.
var ErrMalformedCommand = errors.New("malformed command")

// openCommand checks the format version, and returns the kind and a decoder for the remaining fields.
func openCommand(data []byte) (commandKind, decoder, error) {
	fields := decoder{data: data}
	if version := fields.readByte(); version != commandFormatVersion {
		return 0, decoder{}, fmt.Errorf("%w: format version %d, but this build supports only version %d", ErrMalformedCommand, version, commandFormatVersion)
	}
	fields.readPermit()
	fields.readQuotaCheck()
	return commandKind(fields.readByte()), fields, nil
}

func beginCommand(buffer []byte, kind commandKind) []byte {
	return append(buffer, commandFormatVersion, byte(kind))
}

func appendSigned(buffer []byte, value int64) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// beginSection reserves a section's length, and returns the offset to pass to endSection.
func beginSection(buffer []byte) (extended []byte, contentOffset int) {
	return binary.LittleEndian.AppendUint32(buffer, 0), len(buffer) + sectionLengthSizeBytes
}

func endSection(buffer []byte, contentOffset int) {
	binary.LittleEndian.PutUint32(buffer[contentOffset-sectionLengthSizeBytes:], uint32(len(buffer)-contentOffset))
}
