package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
)

var errNeverStarted = errors.New("the member has never started")

// FindMembers returns the ID, Name and Endpoint of every member that endpoints know.
func FindMembers(ctx context.Context, client *http.Client, endpoints []string) []Member {
	members, _ := queryMembers(ctx, client, endpoints)
	return members
}

func queryMembers(ctx context.Context, client *http.Client, endpoints []string) (members []Member, failures map[string]string) {
	return discoverMembers(queryAll(endpoints, func(endpoint string) result { return queryMetrics(ctx, client, endpoint) }))
}

// Collect queries endpoints and every member that they know, and returns the members in the order of their names.
func Collect(ctx context.Context, client *http.Client, endpoints []string) []Member {
	members, failures := queryMembers(ctx, client, endpoints)
	endpoints = nil
	for _, member := range members {
		endpoints = append(endpoints, member.Endpoint)
	}
	results := queryAll(endpoints, func(endpoint string) result {
		if problem, hasFailed := failures[endpoint]; hasFailed {
			return result{problem: problem}
		}
		if endpoint == "" {
			return result{problem: errNeverStarted.Error()}
		}
		queried := queryMetrics(ctx, client, endpoint)
		if queried.report != nil {
			queried.problem = queryProblem(ctx, client, endpoint)
		}
		return queried
	})
	applyResults(members, results)
	return members
}

// discoverMembers returns the members to query, and the problem of each endpoint that has failed.
func discoverMembers(results []result) (members []Member, failures map[string]string) {
	membersByID, failures := map[string]Member{}, map[string]string{}
	var newest *report
	for _, queried := range results {
		if queried.report == nil {
			failures[queried.endpoint] = queried.problem
		} else if newest == nil || queried.report.appliedIndex > newest.appliedIndex {
			newest = queried.report
		}
	}
	if newest != nil {
		for _, member := range newest.knownMembers {
			membersByID[member.ID] = member
		}
	}
	var unidentifiedEndpoints []string
	clusterIDsByMember := map[string]string{}
	// An endpoint that has answered replaces the member's client URL, which may be unreachable from here.
	for _, queried := range results {
		if queried.report != nil && queried.report.id != "" {
			id, clusterID := queried.report.id, queried.report.usage.ClusterID
			// Clusters that were founded with equal flags have equal member IDs.
			if previousID, hasAnswered := clusterIDsByMember[id]; hasAnswered && previousID != clusterID {
				members = append(members, membersByID[id])
			}
			clusterIDsByMember[id] = clusterID
			membersByID[id] = Member{ID: id, Name: membersByID[id].Name, Endpoint: queried.endpoint, IsDemoted: membersByID[id].IsDemoted}
		} else {
			unidentifiedEndpoints = append(unidentifiedEndpoints, queried.endpoint)
		}
	}
	members = slices.AppendSeq(members, maps.Values(membersByID))
	for _, endpoint := range unidentifiedEndpoints {
		if !slices.ContainsFunc(members, func(member Member) bool { return member.Endpoint == endpoint }) {
			members = append(members, Member{Endpoint: endpoint})
		}
	}
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Endpoint, b.Endpoint), cmp.Compare(a.ID, b.ID))
	})
	return members, failures
}

// applyResults completes members[i] from results[i], and from what the other members report about it.
func applyResults(members []Member, results []result) {
	var commitIndex int64
	var firstNeededIndexes map[string]int64
	retainedBytes := map[string]int64{}
	for _, queried := range results {
		if queried.report == nil {
			continue
		}
		commitIndex = max(commitIndex, queried.report.commitIndex)
		for id, sizeBytes := range queried.report.retainedBytes {
			retainedBytes[id] = max(retainedBytes[id], sizeBytes)
		}
		if queried.report.role == RoleLeader {
			firstNeededIndexes = queried.report.firstNeededIndexes
		}
	}
	for index, queried := range results {
		member := &members[index]
		member.Role, member.Problem, member.RetainedLogBytes = RoleUnreachable, queried.problem, retainedBytes[member.ID]
		switch report := queried.report; {
		case report != nil && (report.id == member.ID || report.id == "" || member.ID == ""):
			member.Role, member.Usage, member.LagEntryCount = report.role, &report.usage, new(max(commitIndex-report.appliedIndex, 0))
			continue
		case report != nil:
			member.Problem = "the endpoint belongs to the member " + report.id
		}
		if firstNeededIndex, isKnown := firstNeededIndexes[member.ID]; isKnown {
			member.LagEntryCount = new(max(commitIndex+1-firstNeededIndex, 0))
		}
	}
}
