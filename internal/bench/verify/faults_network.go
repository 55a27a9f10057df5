package verify

import (
	"fmt"
	"slices"
	"time"

	"levee.example/levee/internal/bench/peerproxy"
	"levee.example/levee/internal/bench/verify/testbed"
)

// holdNetworkFault ends with a healthy network. The bytes that blocked links
// hold are then delivered late or, half of the time, lost.
func (i *injection) holdNetworkFault() error {
	defer i.testbed.Network.Heal()
	err := i.holdFault(true)
	if i.random.IntN(2) == 0 {
		i.describeStep("reset the blocked connections")
		i.testbed.Network.ResetConnections()
	}
	return err
}

// partitionMinority also cuts some learners off from the majority. The other learners reach both sides.
func (i *injection) partitionMinority() error {
	minority := i.drawMinority()
	isolated := slices.Concat(minority, i.drawLearners())
	i.describeStep("cut off", isolated...)
	i.testbed.Network.Partition(testbed.GetIndexes(isolated...), testbed.GetIndexes(i.members[len(minority):]...))
	return i.holdNetworkFault()
}

// partitionOneWay blocks the connections that one member dials, or those that it accepts.
func (i *injection) partitionOneWay() error {
	isOutgoing := i.random.IntN(2) == 0
	i.describeStep(map[bool]string{true: "block the connections from", false: "block the connections to"}[isOutgoing], i.members[0])
	for _, other := range slices.Concat(i.members[1:], i.drawLearners()) {
		link := peerproxy.Link{From: other.Index, To: i.members[0].Index}
		if isOutgoing {
			link.From, link.To = link.To, link.From
		}
		i.testbed.Network.SetCondition(link, peerproxy.Condition{IsBlocked: true})
	}
	return i.holdNetworkFault()
}

// partitionWithBridge separates two halves, which both still reach one member.
func (i *injection) partitionWithBridge() error {
	middle := len(i.members) / 2
	i.describeStep("cut off", i.members[:middle]...)
	i.describeStep("except from", i.members[middle])
	i.testbed.Network.Partition(testbed.GetIndexes(i.members[:middle]...), testbed.GetIndexes(i.members[middle+1:]...))
	return i.holdNetworkFault()
}

// slowNetwork delays one member's links by up to more than the election
// timeout, and limits them to less than the write bandwidth.
func (i *injection) slowNetwork() error {
	condition := peerproxy.Condition{Delay: time.Millisecond << i.random.IntN(11), BytesPerSecond: 1 << (20 + i.random.IntN(4))}
	i.describeStep(fmt.Sprintf("apply %+v to", condition), i.members[0])
	i.testbed.Network.SetConditionBetween(testbed.GetIndexes(i.members[0]), testbed.GetIndexes(slices.Concat(i.members[1:], i.drawLearners())...), condition)
	return i.holdNetworkFault()
}
