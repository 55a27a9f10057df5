package apply

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownFormatVersionsAreRefused(t *testing.T) {
	require.ErrorContains(t, CheckCommand([]byte{commandFormatVersion + 1, byte(commandCompact), 1}), "format version 2")
	_, err := decodeAlarmRecord(Alarm{}.encodeKey(), []byte{alarmRecordFormatVersion + 1})
	require.ErrorContains(t, err, "value 02 is not in format version 1")
}
