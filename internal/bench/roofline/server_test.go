package roofline

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/bench/clients/clientstest"
	"levee.example/levee/internal/bench/storm"
	"levee.example/levee/internal/bench/workload"
)

func TestMain(m *testing.M) { os.Exit(clientstest.RunTests(m)) }

func TestStormFindsNoWrongAnswer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Serve(ctx, listener, nil) }()
	defer func() {
		cancel()
		require.NoError(t, <-result)
	}()

	traffic := workload.NewDefaultTraffic(1)
	traffic.ObjectCount, traffic.WritesPerSecond, traffic.WatcherCount, traffic.ControllerCount = 8000, 300, 50, 8
	traffic.HeartbeatFraction, traffic.ChurnFraction, traffic.MinRangeFraction = 0.3, 0.3, 0.2
	traffic.WarmUp, traffic.ArrivalSpread = time.Second, time.Second
	traffic.PageSize, traffic.PaginatedFraction, traffic.UsesStockWatchers, traffic.WatcherLeaseTTL = 70, 0.5, true, time.Minute
	report, err := storm.RunStorm(ctx, storm.StormOptions{Fault: storm.FaultNone, Options: storm.Options{
		Traffic: traffic, Endpoints: []string{"http://" + listener.Addr().String()}, ClientCommand: clientstest.GetClientCommand(t),
		Timeout: time.Minute, DrainTimeout: time.Minute, Progress: t.Output(),
	}})
	require.NoError(t, err)
	require.Empty(t, report.WrongAnswers)
	require.Zero(t, report.ExpiredLeaseCount)
	require.NotNil(t, report.Storm.Seconds)
	require.GreaterOrEqual(t, report.Verified.ListCount, traffic.ControllerCount)
	require.Positive(t, report.Verified.EventCount)
}
