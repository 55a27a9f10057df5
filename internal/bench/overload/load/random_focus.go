package load

import "time"

// Some loads need a particular data set, kind of call and speed together, which independent draws hardly ever give.
// A focused round draws one such combination. It follows each round with an odd index, and has that index plus focusedRoundOffset.
const focusedRoundOffset = 1_000_000

// GetNextRoundIndex returns the index of the round that follows the one with roundIndex.
func GetNextRoundIndex(roundIndex int) int {
	switch {
	case roundIndex >= focusedRoundOffset:
		return roundIndex - focusedRoundOffset + 1
	case roundIndex%2 == 1:
		return roundIndex + focusedRoundOffset
	}
	return roundIndex + 1
}

// focus is one kind of focused round.
type focus struct {
	name     string
	drawLoad func(focusGenerator)
}

// focuses ends with the only kind that needs TLS.
var focuses = []focus{
	{"table metadata", focusGenerator.drawLongKeyWrites},
	{"pinned index blocks", focusGenerator.drawLongKeyReads},
	{"blocked sockets", focusGenerator.drawBlockedSockets},
	{"sorts of large values", focusGenerator.drawLargeSorts},
	{"canceled writes", focusGenerator.drawCanceledWrites},
	{"ignore_value", focusGenerator.drawIgnoredValues},
	{"untrusted handshakes", focusGenerator.drawUntrustedHandshakes},
}

// UsesTLS reports whether the members of the random case require mutual TLS.
func UsesTLS(seed uint64) bool { return seed%2 == 1 }

// focusGenerator changes the data of a drawn round, and adds groups to it.
type focusGenerator struct {
	*RandomRound
	generator
	budgetBytes int
}

// addFocus gives successive focused rounds each kind in turn. Up to two of the drawn groups stay, and the readers that verify answers.
func (g focusGenerator) addFocus(seed uint64, roundIndex int) {
	available := focuses
	if !UsesTLS(seed) {
		available = focuses[:len(focuses)-1]
	}
	selected, readerIndex := available[(roundIndex-focusedRoundOffset)/2%len(available)], len(g.groups)-1
	g.groups = append(g.groups[:min(g.IntN(3), readerIndex)], g.groups[readerIndex])
	g.focusName, g.Duration = selected.name, time.Duration(15+g.IntN(26))*time.Second
	selected.drawLoad(g)
	for _, group := range g.groups {
		group.clientCount = min(group.clientCount, g.data.getMaxClientCount())
		group.connectionCount = min(group.connectionCount, group.clientCount, maxConnectionCount/(len(g.groups)-1))
	}
}

// drawLargeSize returns a number in the upper half up to limit.
func (g generator) drawLargeSize(limit int) int { return limit - g.IntN(limit/2+1) }

// addGroup adds up to maxClientCount clients.
func (g focusGenerator) addGroup(speed speed, maxClientCount int, kinds ...func(callGenerator) *randomCall) *clientGroup {
	group := &clientGroup{
		speed: speed, clientCount: g.drawLargeSize(maxClientCount), windowBytes: windowBytes, usesOneMember: true,
		callSeed: g.Uint64(), optionCount: 2 * maxOptionCount, callCount: 2000, kinds: kinds,
	}
	group.connectionCount = g.drawSize(group.clientCount)
	g.groups = append(g.groups, group)
	return group
}

// getConnectionLimit is about the number of connections that a member admits.
func (g focusGenerator) getConnectionLimit() int { return g.budgetBytes / (160 << 10) }

// drawMutableLongKeys adds writers of many long keys. Encoded in advance, their requests would not fit in maxGroupBytes.
func (g focusGenerator) drawMutableLongKeys(sharesPadding bool) {
	mutable := g.data.mutable
	*mutable = table{
		prefix: mutable.prefix, paddingBytes: g.drawLargeSize(maxKeyPaddingBytes), valueBytes: g.drawSize(100) - 1,
		sharesPadding: sharesPadding, hasLease: g.drawOneIn(2),
	}
	mutable.keyCount = min(maxTableKeyCount, 2*g.budgetBytes/mutable.getRowSizeBytes())
	g.addGroup(fastClient, 32, callGenerator.drawMutablePuts).drawsEachCall = true
}

func (g focusGenerator) drawLongKeyWrites() { g.drawMutableLongKeys(g.drawOneIn(2)) }

func (g focusGenerator) drawLongKeyReads() {
	g.drawMutableLongKeys(true)
	g.addGroup(fastClient, 200+g.budgetBytes>>21, callGenerator.drawMutableList)
}

func (g focusGenerator) drawBlockedSockets() {
	group := g.addGroup(blockedSpeeds[g.IntN(len(blockedSpeeds))], 4+g.drawSize(g.getConnectionLimit()/4), callGenerator.drawList)
	group.connectionCount = group.clientCount
}

func (g focusGenerator) drawUntrustedHandshakes() {
	group := g.addGroup(untrustedHandshake, g.getConnectionLimit())
	group.connectionCount, group.callCount, group.chainBytes = group.clientCount, 0, max(g.drawSize(maxChainBytes), g.drawSize(maxChainBytes))
	group.interval = time.Duration(g.drawSize(8000)) * time.Millisecond
}

func (g focusGenerator) drawLargeSorts() {
	loaded := &table{prefix: g.data.tables[0].prefix, valueBytes: g.drawLargeSize(maxValueBytes >> g.IntN(3))}
	loaded.keyCount = g.drawLargeSize(min(g.budgetBytes*3/4, 256<<20) / loaded.getRowSizeBytes())
	g.data.tables, g.data.rows = nil, nil
	g.data.addTable(loaded)
	g.addGroup(speeds[g.IntN(len(speeds))], 200+g.budgetBytes>>21, callGenerator.drawValueSort).drawSlowness(g.generator)
}

func (g focusGenerator) drawMutableLargeValues() {
	mutable := g.data.mutable
	*mutable = table{prefix: mutable.prefix, keyCount: g.drawSize(64), valueBytes: g.drawLargeSize(maxValueBytes), hasLease: mutable.hasLease}
}

// drawCanceledWrites makes the values compressible. Txns that compare ranges delay the writes past their timeouts.
func (g focusGenerator) drawCanceledWrites() {
	g.drawMutableLargeValues()
	clear(g.data.content)
	g.writableFactor = 100
	g.addGroup(shortTimeout, g.drawSize(200), callGenerator.drawMutablePuts).timeout = time.Duration(10+g.drawSize(300)) * time.Millisecond
	g.addGroup(fastClient, 8, callGenerator.drawSlowWrite)
}

func (g focusGenerator) drawIgnoredValues() {
	g.drawMutableLargeValues()
	g.addGroup(fastClient, 4, callGenerator.drawMutablePuts).interval = 200 * time.Millisecond
	g.addGroup(fastClient, g.drawSize(1500), callGenerator.drawIgnoredValuePuts)
	g.addGroup(speeds[g.IntN(len(speeds))], g.drawSize(200), callGenerator.drawMutableList, callGenerator.drawWatch).drawSlowness(g.generator)
	g.writableFactor = 4
}

// drawSlowness sets the parameters of the slow, stalled and canceling clients.
func (g *clientGroup) drawSlowness(random generator) {
	g.readBytes, g.timeout = 100*random.drawSize(20_000), time.Duration(random.drawSize(2000))*time.Millisecond
}
