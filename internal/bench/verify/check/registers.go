package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"levee.example/levee/internal/bench/verify/history"
)

// RegisterDirectory follows the key prefix in the keys that Porcupine checks.
// A write to such a key must have one action, and at most one condition, on it.
const RegisterDirectory = "registers/"

const porcupineTimeout = 2 * time.Minute

// registerOperation is an operation on one key, in terms of value hashes only.
// The hash 0 stands for no value.
type registerOperation struct {
	// If hasCondition is set, isSucceeded must equal (state == comparedHash).
	hasCondition, isSucceeded bool
	comparedHash              uint64
	// If isRead is set, readHash must equal the state.
	isRead   bool
	readHash uint64
	// If isWrite is set, writtenHash becomes the state.
	isWrite     bool
	writtenHash uint64
}

func (o registerOperation) applyTo(state uint64) (isLegal bool, nextState uint64) {
	if o.hasCondition && o.isSucceeded != (state == o.comparedHash) || o.isRead && o.readHash != state {
		return false, state
	}
	if o.isWrite {
		return true, o.writtenHash
	}
	return true, state
}

func getFirstValueHash(keyValues []history.KeyValue) uint64 {
	if len(keyValues) == 0 {
		return 0
	}
	return keyValues[0].ValueHash
}

// checkRegisters searches for a linearization of each register key. It ignores
// the revisions in the responses, so it does not share the replay's assumption
// that revisions give the order. A write with an unknown outcome takes part only
// if it was applied, which keeps the search from growing exponentially.
func (c *checker) checkRegisters() {
	operationsByKey := map[string][]porcupine.Operation{}
	isRegister := func(keys history.KeyRange) bool {
		return keys.End == "" && strings.HasPrefix(keys.Start, c.history.KeyPrefix+RegisterDirectory)
	}
	addOperation := func(key string, startTime, endTime time.Duration, operation registerOperation) {
		c.result.Counts[RegisterOperations]++
		operationsByKey[key] = append(operationsByKey[key], porcupine.Operation{Input: operation, Call: int64(startTime), Return: int64(endTime)})
	}
	for _, read := range c.history.Reads {
		if isRegister(read.Keys) && read.Error == nil && read.Revision == 0 && !read.IsSerializable && !read.IsKeysOnly && !read.IsCountOnly {
			addOperation(read.Keys.Start, read.StartTime, read.EndTime, registerOperation{isRead: true, readHash: getFirstValueHash(read.KeyValues)})
		}
	}
	for i := range c.history.Writes {
		write := &c.history.Writes[i]
		keys, applied := write.Then[0].Keys, c.appliedWrites[write]
		switch {
		case !isRegister(keys):
		case write.Error == nil:
			addOperation(keys.Start, write.StartTime, write.EndTime, c.describeRegisterWrite(write))
		case applied != nil:
			addOperation(keys.Start, write.StartTime, max(write.StartTime, applied.ReceiveTime), c.describeRegisterWrite(write))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(operationsByKey)) {
		model := porcupine.Model{
			Init: func() any { return c.model.readKey(key, c.model.initialRevision).ValueHash },
			Step: func(state, input, _ any) (bool, any) { return input.(registerOperation).applyTo(state.(uint64)) },
		}
		if result := porcupine.CheckOperationsTimeout(model, operationsByKey[key], porcupineTimeout); result != porcupine.Ok {
			c.reportViolation(Linearizability, "Porcupine found no linearization of the %d operations on key %q (result: %s)", len(operationsByKey[key]), key, result)
		}
	}
}

func (c *checker) describeRegisterWrite(write *history.Write) registerOperation {
	isSucceeded := write.IsSucceeded || write.Error != nil
	operation := registerOperation{isSucceeded: isSucceeded, isWrite: isSucceeded, writtenHash: write.Then[0].ValueHash}
	for _, condition := range write.Conditions {
		operation.hasCondition = true
		operation.comparedHash = c.model.readKey(condition.Key, condition.ModRevision).ValueHash
	}
	if len(write.Results) > 0 && (!isSucceeded || write.Then[0].ReturnsPrevious) {
		operation.isRead, operation.readHash = true, getFirstValueHash(write.Results[0].KeyValues)
	}
	return operation
}
