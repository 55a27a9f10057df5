package verify

import (
	"context"
	"sync"
	"time"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

// listObjects streams a range from one member, and then reads the same revision
// from others, in one buffered response or in pages.
func (a *actor) listObjects() {
	request := history.ReadRequest{Keys: a.drawGroupRange(), IsStream: true}
	if a.drawOneIn(10) {
		request.Keys = a.session.GetPrefixRange("")
	}
	switch a.random.IntN(10) {
	case 0, 1:
		request.Revision = a.drawPastRevision()
	case 2:
		request.IsSerializable = true
	case 3:
		request.IsKeysOnly = true
	case 4:
		request.IsCountOnly = true
	case 5:
		request.Limit = 1 + a.random.Int64N(100)
	}
	read := a.readRange(a.drawClient(), request)
	if read.Error != nil {
		return
	}
	request.IsStream, request.IsSerializable = false, false
	if request.Revision == 0 {
		request.Revision = read.GetHeaderRevision()
	}
	if a.drawOneIn(2) {
		request.Limit = 1 + read.Count/4
	}
	for a.running.Err() == nil {
		page := a.readRange(a.drawClient(), request)
		if !page.HasMore || len(page.KeyValues) == 0 {
			return
		}
		request.Keys.Start = page.KeyValues[len(page.KeyValues)-1].Key + "\x00"
	}
}

// compactHistory compacts at a past revision, or, while a long stream is
// stalled, at one that is newer than the stream's.
func (a *actor) compactHistory() {
	if a.drawOneIn(2) {
		a.compactRevision(min(a.drawPastRevision(), a.session.Observer.GetRevision()))
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, readTimeout)
	defer cancel()
	client := a.drawClient()
	client.ReadRangeWithHook(ctx, history.ReadRequest{Keys: a.session.GetPrefixRange(""), IsStream: true}, func() {
		ctx, cancel := context.WithTimeout(a.running, requestTimeout)
		defer cancel()
		if revision := a.session.GetNewestRevision() + 1; a.session.Observer.WaitForRevision(ctx, revision) == nil {
			a.compactRevision(revision)
			// This read returns after the stream's member has applied the compaction.
			client.ReadRange(ctx, history.ReadRequest{Keys: history.KeyRange{Start: a.drawObjectKey()}})
		}
	})
}

func (a *actor) compactRevision(revision int64) {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	if a.drawClient().CompactRevision(ctx, revision, a.drawOneIn(4)).Error == nil {
		a.oldestRevision.Store(revision)
	}
}

const (
	overloadConnectionCount = 32
	// overloadListCount exceeds the memory that the smallest budget can lend, so some lists are refused at once.
	overloadListCount   = 1024
	overloadWriteCount  = 32
	overloadStreamCount = 128
	overloadWatchCount  = 10_000
	overloadDuration    = 4 * time.Second
)

// overloadMember asks one member for far more than the smallest budget holds:
// stalled lists and watch streams, large writes and more watches than it has memory for.
func (a *actor) overloadMember() {
	ctx, cancel := context.WithTimeout(a.running, overloadDuration)
	defer cancel()
	endpoint := a.drawClient().GetEndpoint()
	clients := make([]*record.Client, overloadConnectionCount)
	for i := range clients {
		clients[i] = a.session.OpenClient(endpoint)
		defer clients[i].Close()
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for i := range overloadListCount {
		requests.Go(func() {
			request := history.ReadRequest{Keys: a.session.GetPrefixRange(objectDirectory), IsStream: true}
			clients[i%len(clients)].ReadRangeWithHook(ctx, request, func() { <-ctx.Done() })
		})
	}
	for i := range overloadWriteCount {
		requests.Go(func() { clients[i%len(clients)].WriteActions(ctx, record.NewPut(a.session.GetKey("overload"), 1<<20)) })
	}
	for i := range overloadStreamCount {
		stalled := clients[i%len(clients)].OpenWatchStream(ctx, history.Watch{Keys: a.session.GetPrefixRange(""), ReturnsPrevious: true})
		defer stalled.Close()
	}
	watches := make([]history.Watch, overloadWatchCount)
	for i := range watches {
		watches[i].Keys.Start = a.session.GetKey("idle/%0200d", i)
	}
	stream := clients[0].OpenWatchStream(ctx, watches...)
	defer stream.Close()
	for isOpen := true; isOpen; {
		_, isOpen = stream.ReceiveResponse()
	}
	<-ctx.Done()
}
