// Package activity attributes a member's load to clients and key prefixes. It logs slow, refused and
// evicted calls, and builds the reports of `levee top`.
//
// A call only updates its own counters. Tables exist only while a report is being built.
package activity

import (
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const maxNameBytes = 64

var processStartTime = time.Now()

// getUptime reads only the monotonic clock, which costs half of time.Now.
func getUptime() time.Duration { return time.Since(processStartTime) }

// Client identifies one connection. It is immutable.
type Client struct {
	address                    net.Addr
	certificateName, userAgent string
}

// NewClient copies at most maxNameBytes of certificateName and of userAgent.
func NewClient(address net.Addr, certificateName, userAgent string) *Client {
	truncateName := func(name string) string { return strings.Clone(name[:min(len(name), maxNameBytes)]) }
	return &Client{address: address, certificateName: truncateName(certificateName), userAgent: truncateName(userAgent)}
}

// GetIdentity returns printable text.
func (c *Client) GetIdentity() Identity {
	return Identity{Address: c.address.String(), CertificateName: escapeText(c.certificateName), UserAgent: escapeText(c.userAgent)}
}

// Call is the record of one RPC. After Start, its methods are safe for concurrent use.
type Call struct {
	// mutex protects callState. No other mutex is taken under it.
	mutex sync.Mutex
	callState
}

type callState struct {
	client *Client
	method string
	// keys is from the latest request that had any.
	keys keyRange
	// The times are results of getUptime, or zero before the first request and the first response.
	startTime, requestTime, responseTime time.Duration
	// sampled is the value of total at the last takeSample.
	total, sampled Traffic
	// unsentBytes is what the current response message still lacks.
	unsentBytes int64
}

// Start records that client has called method.
func (c *Call) Start(client *Client, method string) {
	c.client, c.method, c.startTime = client, method, getUptime()
}

// RecordRequest counts a received message. It keeps no reference to request.
func (c *Call) RecordRequest(request proto.Message, sizeBytes int64) {
	key, rangeEnd := findKeys(request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(key)+len(rangeEnd) > 0 {
		c.keys = keyRange{newKeyHead(key), newKeyHead(rangeEnd)}
	}
	if c.requestTime == 0 {
		c.requestTime = getUptime()
	}
	c.total.RequestCount++
	c.total.ReceivedBytes += sizeBytes
}

// RecordResponse counts sizeBytes of a response message that lacks unsentBytes after them.
func (c *Call) RecordResponse(sizeBytes, unsentBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.responseTime == 0 {
		c.responseTime = getUptime()
	}
	c.total.SentBytes, c.unsentBytes = c.total.SentBytes+sizeBytes, unsentBytes
}

// GetMessageBytes returns the size of the requests and responses so far.
func (c *Call) GetMessageBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.total.ReceivedBytes + c.total.SentBytes
}

// takeSample returns a copy of the state, and the traffic since the previous takeSample.
func (c *Call) takeSample() (callState, Traffic) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := Traffic{c.total.RequestCount - c.sampled.RequestCount, c.total.ReceivedBytes - c.sampled.ReceivedBytes, c.total.SentBytes - c.sampled.SentBytes}
	c.sampled = c.total
	return c.callState, added
}
