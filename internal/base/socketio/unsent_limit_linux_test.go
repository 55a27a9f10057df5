package socketio

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestUnreadSocketHoldsItsLimitAndOneWrite(t *testing.T) {
	t.Parallel()
	const limitBytes = 8 << 10
	expected := generateBytes(4 << 20)
	for _, writeBytes := range []int{1000, limitBytes, len(expected)} {
		t.Run(fmt.Sprint("writeBytes=", writeBytes), func(t *testing.T) {
			client, server := connectPair(t)
			require.NoError(t, client.SetReadBuffer(256<<10))
			socket, err := server.SyscallConn()
			require.NoError(t, err)
			writer := NewWriter(socket)
			require.NoError(t, writer.UnsentLimit.SetLimit(socket, limitBytes))
			var sender errgroup.Group
			sender.Go(func() error {
				for chunk := range slices.Chunk(expected, writeBytes) {
					if _, err := writer.Write(chunk); err != nil {
						return err
					}
				}
				return server.CloseWrite()
			})
			// The size of the last segment, and so the excess, differs each time that the window closes.
			var received bytes.Buffer
			for range 5 {
				require.Eventually(t, writer.IsWaiting, time.Minute, time.Millisecond)
				var unsentBytes int
				require.NoError(t, socket.Control(func(descriptor uintptr) { unsentBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) }))
				require.NoError(t, err)
				require.LessOrEqual(t, unsentBytes, limitBytes+min(writeBytes, 2*limitBytes))
				_, err = io.CopyN(&received, client, 200_000)
				require.NoError(t, err)
			}
			_, err = io.Copy(&received, client)
			require.NoError(t, err)
			require.NoError(t, sender.Wait())
			require.True(t, bytes.Equal(expected, received.Bytes()))
		})
	}
}
