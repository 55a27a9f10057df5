package record

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/bench/verify/history"
)

const statusTimeout = 2 * time.Second

// SaveBackup writes a backup to file. The caller records it, with the file's revision.
func (c *Client) SaveBackup(ctx context.Context, file io.Writer) history.Call {
	call := c.beginCall(ctx)
	stream, err := pb.NewMaintenanceClient(c.connection).Snapshot(call.ctx, &pb.SnapshotRequest{})
	for err == nil {
		var response *pb.SnapshotResponse
		if response, err = stream.Recv(); err == nil {
			_, err = file.Write(response.Blob)
		}
	}
	return call.endCall(err)
}

// RecordDivergence adds an incident if the member's status says that some member has diverged.
func (c *Client) RecordDivergence(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// Other checks find a member that does not answer.
	status, _ := pb.NewMaintenanceClient(c.connection).Status(ctx, &pb.StatusRequest{})
	for _, message := range status.GetErrors() {
		if strings.Contains(message, pb.AlarmType_CORRUPT.String()) || strings.Contains(message, "diverge") {
			c.recorder.RecordIncident(history.IncidentDivergence, fmt.Sprintf("%s reports %q", c.endpoint, message))
		}
	}
}
