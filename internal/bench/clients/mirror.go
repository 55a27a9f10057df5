package clients

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"levee.example/levee/client"
	"levee.example/levee/internal/bench/history"
)

// recordingView records what package client delivers to a reader. It keeps no keys, so a compaction causes a full list.
type recordingView struct {
	reader *reader
	ctx    context.Context
	// At most one of list and watch is not nil.
	list  *listAttempt
	watch *history.Watch
}

// callClient repeats client.Client's List or Mirror until it succeeds, an answer is wrong, or ctx ends.
func (r *reader) callClient(ctx context.Context, call func(context.Context, client.Request, client.View) error) {
	view := &recordingView{reader: r, ctx: ctx}
	request := view.newRequest()
	var err error
	for ctx.Err() == nil && !errors.Is(err, errWrongAnswer) {
		if err = call(ctx, request, view); err == nil {
			return
		} else if errors.Is(err, client.ErrInvalidResponse) {
			err = markWrongAnswer(err)
		}
		r.watchRevision.Store(0)
		r.recoverFromError(ctx, view.getOperationName(), r.connection.getClient(), err)
	}
	if view.watch != nil {
		r.watches = append(r.watches, *view.watch)
	}
}

func (v *recordingView) newRequest() client.Request {
	r := v.reader
	request := client.Request{
		PageSize: int64(r.PageSize), IncludesPreviousValues: r.UsesPreviousValues, ProgressInterval: progressInterval,
		OnRetry: func(err error) {
			r.watchRevision.Store(0)
			r.recordError(v.getOperationName(), err)
		},
	}
	request.Key, request.RangeEnd = r.group.keyspace.FormatRange(r.Range)
	return request
}

func (v *recordingView) getOperationName() string {
	if v.watch != nil {
		return "watch"
	}
	return "list"
}

func (v *recordingView) Reset() {
	if v.watch != nil {
		v.reader.watches = append(v.reader.watches, *v.watch)
		v.reader.group.relistCount.Add(1)
	} else if v.list != nil {
		v.list.recordFailure()
	}
	v.list, v.watch = v.reader.newListAttempt(), nil
}

func (v *recordingView) Apply(event *mvccpb.Event) error {
	if v.list != nil {
		return v.list.addKeyValue(v.ctx, event.Kv)
	}
	_, err := addEvent(v.watch, event)
	return err
}

func (v *recordingView) Commit(position client.Position) error {
	if v.list != nil {
		v.list.record.Revision = position.Revision
		v.list.recordSuccess()
		v.list, v.watch = nil, v.reader.newWatch(position.Revision)
		return nil
	}
	if position.Revision < v.watch.ThroughRevision {
		return markWrongAnswer(fmt.Errorf("a commit at revision %d follows revision %d", position.Revision, v.watch.ThroughRevision))
	}
	v.watch.AddProgress(position.Revision)
	v.reader.watchRevision.Store(position.Revision)
	return nil
}
