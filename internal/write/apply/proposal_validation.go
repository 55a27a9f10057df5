package apply

import (
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/write/changes"
)

// ValidateProposal returns the error of apply's decoder for command, which would stop every member once it is committed.
// It decodes the kinds whose encoder accepts more than their decoder. The encoders of the other kinds cannot fail that way.
func ValidateProposal(command []byte) error {
	kind, fields, err := openCommand(command)
	switch kind {
	case commandChangeTenant:
		_, err = tenant.DecodeChange(fields.data[fields.offset:])
	case commandChangeAuth:
		_, _, err = decodeAuthChange(fields)
	case commandFollow:
		_, err = changes.DecodeRequest(fields.data[fields.offset:])
	default:
	}
	return err
}
