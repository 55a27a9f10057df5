package protocol

import "go.etcd.io/raft/v3/raftpb"

func hasRequests(entry *raftpb.Entry) bool { return len(entry.Data) > 0 && !isChangeEntry(entry) }

// VisitRequests passes the Data of each Proposal in entry to visit.
func VisitRequests(entry *raftpb.Entry, visit func(data []byte)) error {
	if !hasRequests(entry) {
		return nil
	}
	if err := checkEntryVersion(entry.Data); err != nil {
		return err
	}
	reader := byteReader{data: entry.Data, offset: 1}
	for reader.hasMore() {
		readBatch(&reader, func(request []byte, _ int) { visit(request) })
	}
	return reader.err
}
