package gateway

import (
	"context"

	"levee.example/levee/internal/resource/budget"
)

// coveredRequestBytes of a decoded request are part of callBytes.
const coveredRequestBytes = 512

// requestBuffer holds the JSON of one request, and the memory for it. A small request is read before it takes
// memory that others wait for. A large one waits once, for its largest possible size, so requests cannot deadlock.
type requestBuffer struct {
	route  *route
	client budget.ClientID
	// maxBytes is an upper bound of len(data).
	maxBytes int
	data     []byte
	// small is from RequestPools.Streams, and large from RequestPools.LargeMessages. Both may be nil.
	small, large *budget.Reservation
}

// computeRequestBytes returns the memory for the data of a request with jsonBytes. Values are three quarters of their base64.
func (o *Options) computeRequestBytes(jsonBytes int) int64 {
	return int64(min(jsonBytes*3/4, o.MaxMessageBytes)) * budget.RequestExpansionFactor
}

func (b *requestBuffer) appendInput(ctx context.Context, input []byte) (err error) {
	if requiredBytes := len(b.data) + len(input); requiredBytes > max(cap(b.data), inputBufferBytes) {
		capacityBytes := min(2*requiredBytes, b.maxBytes)
		if b.large == nil && !b.tryGrowSmall(capacityBytes) {
			if b.large, err = b.route.method.Pools.LargeMessages.Reserve(ctx, b.client, b.route.computeRequestBytes(b.maxBytes)); err != nil {
				return err
			}
		}
		b.data = append(make([]byte, 0, capacityBytes), b.data...)
	}
	b.data = append(b.data, input...)
	return nil
}

func (b *requestBuffer) tryGrowSmall(capacityBytes int) bool {
	if b.small == nil {
		b.small = b.route.method.Pools.Streams.NewReservation(b.client)
	}
	return capacityBytes <= budget.SmallMessageBytes && b.small.TryGrow(int64(capacityBytes-cap(b.data)))
}

func (b *requestBuffer) holdsContendedMemory() bool {
	return b.large != nil && b.large.GetPool().IsContended() || b.route.method.Pools.Streams.IsContended()
}

// reserveDecoded returns the reservation of the decoded request, which may be nil. The caller releases it.
func (b *requestBuffer) reserveDecoded(ctx context.Context, structureBytes int64) (*budget.Reservation, error) {
	requiredBytes, pools := b.route.computeRequestBytes(len(b.data))+structureBytes, b.route.method.Pools
	switch missingBytes := requiredBytes - b.route.computeRequestBytes(b.maxBytes); {
	case b.large != nil && (missingBytes <= 0 || b.large.TryGrow(missingBytes)):
		reservation := b.large
		b.large = nil
		reservation.Shrink(requiredBytes)
		return reservation, nil
	case b.large != nil:
		return b.route.Plan.NestedMessages.Reserve(ctx, b.client, requiredBytes)
	case requiredBytes > budget.SmallMessageBytes:
		return pools.LargeMessages.Reserve(ctx, b.client, requiredBytes)
	case requiredBytes > coveredRequestBytes:
		return pools.Messages.Reserve(ctx, b.client, requiredBytes)
	}
	return nil, nil
}

func (b *requestBuffer) release() {
	b.small.Release()
	b.large.Release()
}
