package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func newMigrateFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence",
		Short: "Make a cluster reject every write and expire no lease, before its last backup",
		Long: "Make a cluster reject every write and expire no lease, before its last backup.\n\n" +
			"The fence is a CORRUPT alarm. `etcdctl alarm disarm` removes it.",
		Example: `  levee migrate fence
  levee snapshot save backup.db
  levee snapshot export backup.db etcd.db --keep-revisions`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		urls, tlsConfig, err := connection.resolveEndpoints()
		if err != nil {
			return err
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: urls, TLS: tlsConfig, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}
		response, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(command.Context(), request)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "The cluster is fenced at revision %d.\n", response.Header.Revision)
		}
		return errors.Join(err, client.Close())
	}
	return command
}
