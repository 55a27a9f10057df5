package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"levee.example/levee/internal/server/api"
)

const (
	declareLostTimeout = api.LostMembersTimeout + 10*time.Second
	maxErrorBodyBytes  = 64 << 10
	declareLostRisk    = "If the data directory of a remaining voter was replaced by an older copy, the writes that\n" +
		"only the lost voters still have are gone. The lost voters' data directories can never rejoin."
)

func newMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "member", Short: "Resize a member, or change members without a leader", Example: "  levee member declare-lost c --yes"}
	command.AddCommand(newDeclareLostCommand(), newResizeCommand())
	return command
}

func newDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-lost NAME_OR_ID...",
		Short: "Resume a cluster that waits for a dead voter, and remove that voter",
		Long: `Resume a cluster that waits for a dead voter, and remove that voter.

Name every voter that is not running. The others must be a majority, and have their data.

` + declareLostRisk,
		Example: "  levee member declare-lost c --yes --endpoints 192.0.2.1:2379",
		Args:    cobra.MinimumNArgs(1),
	}
	connection := addConnectionFlags(command)
	isConfirmed := command.Flags().Bool("yes", false, "Accept the risk")
	command.RunE = func(command *cobra.Command, namesOrIDs []string) error {
		if !*isConfirmed {
			return fmt.Errorf("nothing was changed; repeat the command with --yes to accept this risk:\n%s", declareLostRisk)
		}
		endpoints, client, err := connection.newHTTPClient(declareLostTimeout)
		if err != nil {
			return err
		}
		query := url.Values{api.LostMemberParameter: namesOrIDs}.Encode()
		for _, endpoint := range endpoints {
			endpointErr := sendDeclaration(command, client, endpoint+api.LostMembersPath+"?"+query)
			if endpointErr == nil {
				_, err := fmt.Fprintf(command.OutOrStdout(), "Removed %s. The cluster serves.\n", strings.Join(namesOrIDs, ", "))
				return err
			}
			err = errors.Join(err, fmt.Errorf("%s: %w", endpoint, endpointErr))
		}
		return err
	}
	return command
}

func sendDeclaration(command *cobra.Command, client *http.Client, requestURL string) error {
	request, err := http.NewRequestWithContext(command.Context(), http.MethodDelete, requestURL, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if dialErr, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && dialErr.Op == "dial" {
		return err
	} else if err != nil {
		return fmt.Errorf("the outcome is unknown, so keep the members stopped, and repeat the command for those that are still listed: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	return err
}
