package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"levee.example/levee/internal/server/member/config"
	"levee.example/levee/internal/tenant"
	"levee.example/levee/internal/transfer/follow"
)

const tenantCallTimeout = 15 * time.Second

func newTenantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "tenant",
		Short:   "Set the priorities and limits of users or certificate names",
		Example: "  levee tenant set scheduler --priority high\n  levee tenant list",
	}
	command.AddCommand(newTenantSetCommand(), newTenantListCommand(), newTenantDeleteCommand())
	return command
}

func newTenantSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set NAME",
		Short:   "Create or change a tenant",
		Long:    "Create or change a tenant. NAME is a user or, while Auth is off, the common name of a client certificate.\n\nAn omitted flag keeps its value, and 0 removes a limit.",
		Example: "  levee tenant set ci --priority low --max-request-rate 500 --prefix /ci/ --quota 1GiB",
		Args:    cobra.ExactArgs(1),
	}
	var settings tenant.Settings
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.TextVar(&settings.Priority, "priority", settings.Priority, "`Level` of its waiting requests: low, normal or high")
	flags.Uint16Var(&settings.Weight, "weight", 1, "Share among the tenants of the same priority")
	flags.Var(newDecimalFlag(&settings.MaxRequestRate), "max-request-rate", "Requests per second on each member")
	flags.Var(newDecimalFlag(&settings.MaxWatcherCount), "max-watchers", "Watchers on each member")
	flags.Var(newDecimalFlag(&settings.MaxLeaseCount), "max-leases", "Leases in the cluster")
	flags.Var((*config.ByteSize)(&settings.QuotaBytes), "quota", "Size of the current keys and values under --prefix")
	prefix := flags.String("prefix", "", "Key prefix whose size is measured")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return sendTenantChange(command.Context(), connection, tenant.Change{
			Name:            arguments[0],
			Priority:        getIfChanged(command, "priority", settings.Priority),
			Weight:          getIfChanged(command, "weight", settings.Weight),
			MaxRequestRate:  getIfChanged(command, "max-request-rate", settings.MaxRequestRate),
			MaxWatcherCount: getIfChanged(command, "max-watchers", settings.MaxWatcherCount),
			MaxLeaseCount:   getIfChanged(command, "max-leases", settings.MaxLeaseCount),
			Prefix:          getIfChanged(command, "prefix", []byte(*prefix)),
			QuotaBytes:      getIfChanged(command, "quota", settings.QuotaBytes),
		})
	}
	return command
}

// getIfChanged returns nil unless the command line has the flag flagName.
func getIfChanged[Value any](command *cobra.Command, flagName string, value Value) *Value {
	if !command.Flags().Changed(flagName) {
		return nil
	}
	return &value
}

func newTenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Remove a tenant's settings, and keep its keys and leases", Example: "  levee tenant delete ci", Args: cobra.ExactArgs(1)}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return sendTenantChange(command.Context(), connection, tenant.Change{Name: arguments[0], IsDeletion: true})
	}
	return command
}

func newTenantListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show the tenants with their limits, leases and stored bytes", Example: "  levee tenant list -w json", Args: cobra.NoArgs}
	connection, format := addConnectionFlags(command), addOutputFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		encoded, err := callTenantMethod(command.Context(), connection, tenant.ListMethodName, wrapperspb.Bool(true))
		if err != nil {
			return err
		}
		var statuses []tenant.Status
		if err := json.Unmarshal(encoded, &statuses); err != nil {
			return err
		}
		if *format == formatJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(statuses)
		}
		return printTenants(command.OutOrStdout(), statuses)
	}
	return command
}

func printTenants(output io.Writer, statuses []tenant.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	// Flush reports the errors.
	_, _ = fmt.Fprintln(table, "TENANT\tPRIORITY\tWEIGHT\tMAX REQUESTS/S\tMAX WATCHERS\tLEASES\tMAX LEASES\tPREFIX\tSTORED\tQUOTA")
	for _, row := range statuses {
		_, _ = fmt.Fprintf(table, "%q\t%s\t%d\t%d\t%d\t%d\t%d\t%q\t%s\t%s\n", row.Name, row.Priority, row.Weight, row.MaxRequestRate, row.MaxWatcherCount,
			row.LeaseCount, row.MaxLeaseCount, row.Prefix, humanize.IBytes(uint64(row.StoredBytes)), (*config.ByteSize)(&row.QuotaBytes))
	}
	return table.Flush()
}

func sendTenantChange(ctx context.Context, connection *connectionFlags, change tenant.Change) error {
	encoded, err := tenant.EncodeChange(change)
	if err == nil {
		_, err = callTenantMethod(ctx, connection, tenant.ChangeMethodName, wrapperspb.String(string(encoded)))
	}
	return err
}

func callTenantMethod(ctx context.Context, connection *connectionFlags, methodName string, request proto.Message) ([]byte, error) {
	cluster, err := connection.resolveCluster()
	if err != nil {
		return nil, err
	}
	if len(cluster.Endpoints) > 1 {
		if endpoint := follow.FindServingEndpoint(ctx, cluster); endpoint != "" {
			cluster.Endpoints = []string{endpoint}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, tenantCallTimeout)
	defer cancel()
	client, err := clientv3.New(clientv3.Config{Context: ctx, Endpoints: cluster.Endpoints, TLS: cluster.TLS, Username: cluster.User, Password: cluster.Password, Logger: zap.NewNop()})
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", cluster.Endpoints, err)
	}
	defer func() { _ = client.Close() }()
	var response wrapperspb.StringValue
	if err := client.ActiveConnection().Invoke(ctx, methodName, request, &response); err != nil {
		return nil, fmt.Errorf("call %s: %s", cluster.Endpoints, status.Convert(err).Message())
	}
	return []byte(response.Value), nil
}
