package apply

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/consensus"
	"levee.example/levee/internal/lease"
	"levee.example/levee/internal/mvcc"
)

func encodeTestTxn(request *pb.TxnRequest) []byte {
	return encodeTxnCommand(request, summarizeTxn(request))
}

func checkCommand(command []byte) error {
	return (&keyCollector{keys: make([][]byte, 0, 4)}).addCommand(command)
}

// The expected bytes are the example in docs/formats/commands.md.
func TestCommandFormatIsStable(t *testing.T) {
	expected := "010101" + "016b" + "05000000" + "0200000005" + "0e000000" + "02000001" + "06000000" +
		hex.EncodeToString(mvcc.EncodeValue(nil, []byte("v"))) + "02000000" + "0100"
	require.Equal(t, expected, hex.EncodeToString(encodeTestTxn(newCompareAndSwap("k", 5, "v"))))
}

func TestUnknownFormatVersionsAreRefused(t *testing.T) {
	require.ErrorContains(t, checkCommand([]byte{commandFormatVersion + 1, byte(commandCompact), 1}), "format version 2")
	_, err := decodeAlarmRecord(Alarm{}.encodeKey(), []byte{alarmRecordFormatVersion + 1})
	require.ErrorContains(t, err, "value 02 is not in format version 1")
	report := make([]byte, listReportSizeBytes)
	report[0] = listReportFormatVersion + 1
	_, err = new(listReports).handleReport(t.Context(), report)
	require.ErrorContains(t, err, "starts with 02 and has 9 bytes is not in format version 1")
}

func TestApplyStopsAtUnknownOrTruncatedCommand(t *testing.T) {
	for _, command := range [][]byte{
		{commandFormatVersion + 1, byte(commandCompact), 1},
		{commandFormatVersion, 99},
		{commandFormatVersion, byte(commandCompact)},
		append(encodeGrantLeaseCommand(1, 2), 0),
		encodeRemoveLeasesCommand(1, []lease.Grant{{ID: 1}})[:4],
		beginCommand(nil, commandActivateAlarm),
	} {
		m := newTestMember(t)
		require.ErrorIs(t, m.applier.Apply([]consensus.CommittedEntry{m.appendEntry(false, command)}), ErrMalformedCommand, "%x", command)
	}
	command := encodeTestTxn(newTxn(wrapTxn(newCompareAndSwap("k", 5, "v"))))
	for length := range command {
		if length != 1 { // A missing kind is found by the kind's dispatch.
			require.ErrorIs(t, checkCommand(command[:length]), ErrMalformedCommand, "length %d", length)
		}
	}
}

// FuzzDecodeCommand checks that arbitrary bytes cannot make the decoder panic or loop.
func FuzzDecodeCommand(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		f.Add(encodeTestTxn(generateTxn(random, 0)))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		if err := checkCommand(command); err != nil {
			require.ErrorIs(t, err, ErrMalformedCommand)
		}
	})
}

// FuzzExecuteTxn checks that no request that passes validation can stop apply.
func FuzzExecuteTxn(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 20 {
		encoded, err := proto.Marshal(generateTxn(random, 0))
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &pb.TxnRequest{}
		if proto.Unmarshal(encoded, request) != nil || ValidateTxn(request, maxTestOperationCount) != nil {
			return
		}
		command := encodeTestTxn(request)
		require.LessOrEqual(t, len(command), summarizeTxn(request).maxEncodedSizeBytes)
		m := newTestMember(t)
		entry := m.appendEntry(false, encodeGrantLeaseCommand(1, 10), encodeTestTxn(newTxn(newPut("a", "1"), newLeasedPut("c", 1))), command, command)
		require.NoError(t, m.applier.Apply([]consensus.CommittedEntry{entry}))
		m.formatCurrentState()
	})
}
