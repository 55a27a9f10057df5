package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"levee.example/levee/internal/base/wait"
	"levee.example/levee/internal/bench/verify/check"
	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

const (
	registerCount = 8
	// The objects total about 18 MB, the size of the scan cache in the smallest budget.
	objectDirectory = "objects/"
	groupCount      = 32
	groupKeyCount   = 64
	leaseKeyCount   = 16
	// The keys of a few hundred extra writers exceed a small member's cache of recently written keys.
	extraWriterKeyCount = 64
)

// LoadObjects writes every object once, so that the first lists are long.
func LoadObjects(ctx context.Context, session *Session, seed uint64) error {
	var group errgroup.Group
	group.SetLimit(8)
	for groupIndex := range groupCount {
		random := rand.New(rand.NewPCG(seed, uint64(groupIndex)))
		group.Go(func() (err error) {
			for keyIndex := 0; keyIndex < groupKeyCount && err == nil; keyIndex += 4 {
				var puts []history.Action
				for offset := range 4 {
					puts = append(puts, record.NewPut(getObjectKey(session, groupIndex, keyIndex+offset), drawValueSizeBytes(random)))
				}
				err = session.retryOnAnyMember(ctx, func(ctx context.Context, client *record.Client) *history.Error {
					return client.WriteActions(ctx, puts...).Error
				})
			}
			return err
		})
	}
	return group.Wait()
}

func getObjectKey(session *Session, groupIndex, keyIndex int) string {
	return session.GetKey(objectDirectory+"%02d/%02d", groupIndex, keyIndex)
}

// drawValueSizeBytes has a mean of 9 KB and a maximum of 200 KB.
func drawValueSizeBytes(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < 70:
		return random.IntN(1000)
	case percentile < 95:
		return 2000 + random.IntN(18_000)
	}
	return 50_000 + random.IntN(150_000)
}

// drawGroupIndex favors the low groups: a few are hot, and most are cold enough
// for the server to move them out of its log.
func (a *actor) drawGroupIndex() int {
	return int(rand.NewZipf(a.random, 1.2, 1, groupCount-1).Uint64())
}

func (a *actor) drawGroupRange() history.KeyRange {
	return history.NewPrefixRange(a.session.GetKey(objectDirectory+"%02d/", a.drawGroupIndex()))
}

func (a *actor) drawObjectKey() string {
	return getObjectKey(a.session, a.drawGroupIndex(), a.random.IntN(1+a.random.IntN(groupKeyCount)))
}

func (a *actor) drawRegisterKey() string {
	return a.session.GetKey(check.RegisterDirectory+"%d", a.random.IntN(registerCount))
}

// readRegister always asks the same member, whatever its state, to catch stale reads.
func (a *actor) readRegister() {
	clients := a.session.GetClients()
	a.readRange(clients[a.index%len(clients)], history.ReadRequest{Keys: history.KeyRange{Start: a.drawRegisterKey()}})
}

func (a *actor) changeRegister() { a.changeKey(a.drawRegisterKey(), 0) }

// changeExtraKey raises the write rate and the key count. Its interval is longer than a
// commit, so the requests of many actors arrive independently of the responses.
func (a *actor) changeExtraKey() {
	a.changeKey(a.session.GetKey("extra/%d/%02d", a.index, a.random.IntN(extraWriterKeyCount)), 0)
}

// changeKey puts or deletes one key, half the time as Kubernetes does: with a
// compare that reads the key if it fails, and then a second attempt.
func (a *actor) changeKey(key string, valueSizeBytes int) {
	action := record.NewPut(key, valueSizeBytes)
	if a.drawOneIn(8) {
		action = record.NewDelete(key)
	}
	action.ReturnsPrevious = a.drawOneIn(2)
	transaction := history.Transaction{Then: []history.Action{action}}
	if a.drawOneIn(2) {
		transaction.Conditions, transaction.Else = []history.Condition{{Key: key}}, []history.Action{record.NewGet(key)}
	}
	if write := a.writeTransaction(transaction); !write.IsSucceeded && len(write.Results) > 0 && len(write.Results[0].KeyValues) > 0 {
		transaction.Conditions = []history.Condition{{Key: key, ModRevision: write.Results[0].KeyValues[0].ModRevision}}
		a.writeTransaction(transaction)
	}
}

// changeObjects makes one random change. Every range deletion also puts a value
// or is the only way in which its keys are deleted, so that the checker can tell
// which of the writes with an unknown outcome caused a revision.
func (a *actor) changeObjects() {
	scratchKeys := a.session.GetPrefixRange("scratch/")
	var actions []history.Action
	switch permille := a.random.IntN(1000); {
	case permille < 780:
		a.changeKey(a.drawObjectKey(), drawValueSizeBytes(a.random))
		return
	case permille < 930:
		groupIndex, keyIndexes := a.drawGroupIndex(), a.random.Perm(groupKeyCount)
		for _, keyIndex := range keyIndexes[:2+a.random.IntN(4)] {
			actions = append(actions, record.NewPut(getObjectKey(a.session, groupIndex, keyIndex), drawValueSizeBytes(a.random)))
		}
		actions = append(actions, record.NewDelete(getObjectKey(a.session, groupIndex, keyIndexes[groupKeyCount-1])), record.NewGet(actions[0].Keys.Start))
	case permille < 980:
		actions = append(actions, record.NewPut(a.session.GetKey("scratch/%d", a.random.IntN(16)), 100))
	case permille < 990:
		actions = append(actions, history.Action{Kind: history.ActionDelete, Keys: scratchKeys, ReturnsPrevious: true})
	case permille < 995:
		keys := a.drawGroupRange()
		actions = append(actions, history.Action{Kind: history.ActionGet, Keys: keys}, record.NewPut(a.session.GetKey("marker"), 0),
			history.Action{Kind: history.ActionDelete, Keys: keys, ReturnsPrevious: a.drawOneIn(2)})
	default:
		// With its previous values, this revision is large enough to be fragmented.
		for keyIndex := range 3 {
			actions = append(actions, record.NewPut(a.session.GetKey(objectDirectory+"large/%d", keyIndex), 450_000))
		}
	}
	a.writeTransaction(history.Transaction{Then: actions})
}

// useLease attaches keys to a new lease, renews it a few times through random
// members, and then revokes it or lets it expire.
func (a *actor) useLease() {
	callWithTimeout := func(call func(context.Context, *record.Client) history.LeaseOperation) history.LeaseOperation {
		ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
		defer cancel()
		return call(ctx, a.drawClient())
	}
	grant := callWithTimeout(func(ctx context.Context, client *record.Client) history.LeaseOperation {
		return client.GrantLease(ctx, 2*time.Second)
	})
	if grant.Error != nil || grant.TTL <= 0 {
		return
	}
	var puts []history.Action
	for _, keyIndex := range a.random.Perm(leaseKeyCount)[:1+a.random.IntN(3)] {
		put := record.NewPut(a.session.GetKey(LeaseDirectory+"%d/%02d", a.index, keyIndex), 100)
		put.Lease = grant.Lease
		puts = append(puts, put)
	}
	a.writeTransaction(history.Transaction{Then: puts})
	// Some renewals arrive just before the expiry and some just after it.
	for remainingCount := a.random.IntN(4); remainingCount > 0 && wait.SleepFor(a.running, a.drawDuration(0, grant.TTL*11/10)) == nil; remainingCount-- {
		callWithTimeout(func(ctx context.Context, client *record.Client) history.LeaseOperation {
			return client.RenewLease(ctx, grant.Lease)
		})
	}
	if a.drawOneIn(3) {
		callWithTimeout(func(ctx context.Context, client *record.Client) history.LeaseOperation {
			return client.RevokeLease(ctx, grant.Lease)
		})
	}
}
