package apply_test

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/replication/consensus"
	"levee.example/levee/internal/storage/mvcc"
	"levee.example/levee/internal/write/apply"
	"levee.example/levee/internal/write/apply/applytest"
	"levee.example/levee/internal/write/lease"
)

func encodeTestTxn(request *pb.TxnRequest) []byte {
	return apply.EncodeTxnCommand(request, apply.SummarizeTxn(request))
}

// The expected bytes are the example in docs/internals/formats/commands.md.
func TestCommandFormatIsStable(t *testing.T) {
	expected := "010101" + "016b" + "05000000" + "0200000005" + "0e000000" + "02000001" + "06000000" +
		hex.EncodeToString(mvcc.EncodeValue(nil, []byte("v"))) + "02000000" + "0100"
	require.Equal(t, expected, hex.EncodeToString(encodeTestTxn(applytest.NewCompareAndSwap("k", 5, "v"))))
}

func TestApplyStopsAtUnknownOrTruncatedCommand(t *testing.T) {
	compact := apply.EncodeCompactCommand(1)
	for _, command := range [][]byte{
		append([]byte{compact[0] + 1}, compact[1:]...),
		{compact[0], 99},
		compact[:2],
		append(apply.EncodeGrantLeaseCommand(1, 2), 0),
		apply.EncodeRemoveLeasesCommand(1, []lease.Grant{{ID: 1}})[:4],
		apply.EncodeActivateAlarmCommand(apply.Alarm{})[:2],
	} {
		m := applytest.NewMember(t)
		require.ErrorIs(t, m.Applier.Apply([]consensus.CommittedEntry{m.AppendEntry(false, command)}), apply.ErrMalformedCommand, "%x", command)
	}
	command := encodeTestTxn(applytest.NewTxn(applytest.WrapTxn(applytest.NewCompareAndSwap("k", 5, "v"))))
	for length := range command {
		if length != 1 { // A missing kind is found by the kind's dispatch.
			require.ErrorIs(t, apply.CheckCommand(command[:length]), apply.ErrMalformedCommand, "length %d", length)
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
		if err := apply.CheckCommand(command); err != nil {
			require.ErrorIs(t, err, apply.ErrMalformedCommand)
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
		if proto.Unmarshal(encoded, request) != nil || apply.ValidateTxn(request, applytest.MaxOperationCount) != nil {
			return
		}
		command := encodeTestTxn(request)
		require.LessOrEqual(t, len(command), apply.SummarizeTxn(request).GetMaxEncodedSizeBytes())
		m := applytest.NewMember(t)
		entry := m.AppendEntry(false, apply.EncodeGrantLeaseCommand(1, 10), encodeTestTxn(applytest.NewTxn(applytest.NewPut("a", "1"), applytest.NewLeasedPut("c", 1))), command, command)
		require.NoError(t, m.Applier.Apply([]consensus.CommittedEntry{entry}))
		m.FormatCurrentState()
	})
}
