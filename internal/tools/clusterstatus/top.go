package clusterstatus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"levee.example/levee/internal/server/activity"
)

// MemberLoad is one member's part of `levee top`.
type MemberLoad struct {
	Name     string `json:"name"`
	Endpoint string `json:"endpoint"`
	// Problem is empty unless Report is nil.
	Problem string `json:"problem"`
	*activity.Report
}

// CollectLoad sends query to all members at once.
func CollectLoad(ctx context.Context, client *http.Client, members []Member, query activity.Query) []MemberLoad {
	loads := make([]MemberLoad, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			report, err := fetchReport(ctx, client, member.Endpoint, query)
			loads[index] = MemberLoad{Name: cmp.Or(member.Name, member.Endpoint, member.ID), Endpoint: member.Endpoint, Report: report}
			if err != nil {
				loads[index].Problem, loads[index].Report = err.Error(), nil
			}
		})
	}
	queries.Wait()
	return loads
}

func fetchReport(ctx context.Context, client *http.Client, endpoint string, query activity.Query) (*activity.Report, error) {
	if endpoint == "" {
		return nil, errNeverStarted
	}
	encoded, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	report := &activity.Report{}
	return report, sendRequest(ctx, client, http.MethodPost, endpoint+activity.Path, bytes.NewReader(encoded), func(statusCode int, body io.Reader) error {
		if statusCode == http.StatusNotFound {
			return fmt.Errorf("%s is not served: the endpoint must be a client URL of a Levee release after 0.1.0", activity.Path)
		}
		if statusCode != http.StatusOK {
			text, _ := io.ReadAll(body) // The status is reported in any case.
			return fmt.Errorf("HTTP status %d: %.200s", statusCode, text)
		}
		return json.NewDecoder(body).Decode(report)
	})
}

// rankedTable collects the rows of all members.
type rankedTable struct {
	header []string
	rows   []rankedRow
}

type rankedRow struct {
	sortValue float64
	cells     []string
}

func (t *rankedTable) addRow(sortValue float64, cells ...[]string) {
	t.rows = append(t.rows, rankedRow{sortValue, slices.Concat(cells...)})
}

func (t *rankedTable) formatHighest(rowCount int) string {
	slices.SortStableFunc(t.rows, func(a, b rankedRow) int { return cmp.Compare(b.sortValue, a.sortValue) })
	rows := [][]string{t.header}
	for _, row := range t.rows[:min(len(t.rows), rowCount)] {
		for index, cell := range row.cells {
			row.cells[index] = cmp.Or(cell, unknownCell)
		}
		rows = append(rows, row.cells)
	}
	return formatRows(rows)
}

// FormatLoad returns the tables of `levee top`, each with the highest rows of all members.
func FormatLoad(loads []MemberLoad, query activity.Query) string {
	clientHeader := []string{"MEMBER", "CLIENT", "CERTIFICATE", "USER AGENT"}
	usageHeader := []string{"PREFIX", "REQUESTS/S", "LISTS/S", "REFUSALS/S", "RECEIVED/S", "SENT/S", "MEMORY", "WATCH LAG"}
	clients, prefixes := &rankedTable{header: slices.Concat(clientHeader, usageHeader)}, &rankedTable{header: slices.Concat(clientHeader[:1], usageHeader)}
	lists, stored := &rankedTable{}, &rankedTable{header: []string{"PREFIX", "KEYS", "SIZE"}}
	var problemRows [][]string
	listCount := 0
	for _, load := range loads {
		if load.Report == nil {
			problemRows = append(problemRows, []string{load.Name + ":", load.Problem})
			continue
		}
		for _, row := range load.Clients {
			clients.addRow(float64(query.GetSortValue(&row.Usage)), load.formatClient(row.Identity), load.formatRates(row.Prefix, row.Usage))
		}
		for _, row := range load.Prefixes {
			prefixes.addRow(float64(query.GetSortValue(&row.Usage)), []string{load.Name}, load.formatRates(row.Prefix, row.Usage))
		}
		for _, row := range load.Lists {
			lists.addRow(row.ElapsedSeconds, load.formatClient(row.Identity), []string{row.Key + " to " + row.RangeEnd, fmt.Sprintf("%.1fs", row.ElapsedSeconds), formatProgress(row)})
		}
		for _, row := range load.Stored {
			stored.addRow(float64(row.SizeBytes), []string{row.Prefix, fmt.Sprint(row.KeyCount), formatBytes(row.SizeBytes)})
		}
		listCount += load.ListCount
	}
	lists.header = slices.Concat(clientHeader, []string{fmt.Sprintf("LIST (%d RUNNING)", listCount), "ELAPSED", "SENT"})
	var sections []string
	for _, table := range []*rankedTable{newTenantTable(loads), clients, prefixes, lists, stored} {
		if len(table.rows) > 0 {
			sections = append(sections, table.formatHighest(query.RowCount))
		}
	}
	if len(problemRows) > 0 {
		sections = append(sections, formatRows(problemRows))
	}
	if query.IsStored {
		return cmp.Or(strings.Join(sections, "\n"), "No key is stored.\n")
	}
	return cmp.Or(strings.Join(sections, "\n"), "No client is connected.\n")
}

func (l *MemberLoad) formatClient(client activity.Identity) []string {
	return []string{l.Name, client.Address, client.CertificateName, client.UserAgent}
}

func (l *MemberLoad) formatRates(prefix string, usage activity.Usage) []string {
	getRate := func(count int64) float64 { return float64(count) / l.DurationSeconds }
	return []string{
		prefix, fmt.Sprintf("%.1f", getRate(usage.RequestCount)), fmt.Sprintf("%.1f", getRate(usage.ListCount)), fmt.Sprintf("%.1f", getRate(usage.RefusalCount)),
		formatBytes(int64(getRate(usage.ReceivedBytes))), formatBytes(int64(getRate(usage.SentBytes))), formatBytes(usage.HeldBytes), fmt.Sprint(usage.WatchLagRevisions),
	}
}

func formatProgress(list activity.List) string {
	switch {
	case list.SentBytes == 0:
		return "waiting"
	case list.TotalBytes == 0:
		return formatBytes(list.SentBytes)
	}
	return fmt.Sprintf("%s (%d%%)", formatBytes(list.SentBytes), 100*list.SentBytes/list.TotalBytes)
}
