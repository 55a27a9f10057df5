package apply

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"levee.example/levee/internal/storage/mvcc"
)

// transaction is an encoded Txn. Its lists are decoded one item at a time on
// each pass, so executing a command needs no memory in proportion to its size.
// All slices in the types of this file alias the command.
type transaction struct {
	impliedKey                 []byte
	compares, success, failure decoder
	// role is zero in a nested Txn.
	role TxnRole
}

type compare struct {
	target        pb.Compare_CompareTarget
	result        pb.Compare_CompareResult
	key, rangeEnd []byte
	// The operand is value if target is VALUE, and number otherwise.
	value  []byte
	number int64
}

// operation has the fields of its kind set; the others are unspecified.
type operation struct {
	kind  operationKind
	flags byte

	revision mvcc.Revision // Range
	key      []byte        // Put, DeleteRange
	rangeEnd []byte        // DeleteRange

	lease mvcc.LeaseID // Put
	// The encoded value of a Put is at valueOffset from the command's first byte. With flagIgnoreValue, these are 0.
	valueOffset, encodedValueSizeBytes, valueSizeBytes int
	valueChecksum                                      uint32

	nested transaction // Txn
}

func (o *operation) hasFlag(flags byte) bool { return o.flags&flags != 0 }

func (t *transaction) getBranch(succeeded bool) decoder {
	if succeeded {
		return t.success
	}
	return t.failure
}

// readTxnCommand reads what follows the kind of a Txn command.
func (d *decoder) readTxnCommand(t *transaction) (hasPut bool) {
	flags := d.readByte()
	d.readTransaction(t)
	t.role = TxnRole(flags & txnRoleMask)
	if flags&^(flagHasPut|txnRoleMask) != 0 || t.role != 0 && len(t.impliedKey) == 0 {
		d.markMalformed()
	}
	return flags&flagHasPut != 0
}

func (d *decoder) readTransaction(t *transaction) {
	t.impliedKey = d.readBytes()
	t.compares, t.success, t.failure = d.readSection(), d.readSection(), d.readSection()
}

func (d *decoder) readCompare(c *compare, impliedKey []byte) {
	c.target = pb.Compare_CompareTarget(d.readSigned())
	c.result = pb.Compare_CompareResult(d.readSigned())
	c.key = d.readKey(impliedKey)
	c.rangeEnd = d.readBytes()
	if c.target == pb.Compare_VALUE {
		c.value = d.readBytes()
	} else {
		c.number = d.readSigned()
	}
}

func (d *decoder) readOperation(o *operation, impliedKey []byte) {
	o.flags = d.readByte()
	o.kind = operationKind(o.flags & (operationKindMask | flagReserved))
	switch o.kind {
	case operationRange:
		o.revision = mvcc.Revision(d.readSigned())
	case operationPut:
		o.key = d.readKey(impliedKey)
		o.lease = mvcc.LeaseID(d.readSigned())
		if o.hasFlag(flagIgnoreValue) {
			o.valueOffset, o.encodedValueSizeBytes, o.valueSizeBytes, o.valueChecksum = 0, 0, 0, 0
		} else {
			d.readValue(o)
		}
	case operationDeleteRange:
		o.key = d.readKey(impliedKey)
		o.rangeEnd = d.readBytes()
	case operationTxn:
		d.readTransaction(&o.nested)
	default:
		d.markMalformed()
	}
}

func (d *decoder) readValue(o *operation) {
	valueSizeBytes := d.readUnsigned()
	if valueSizeBytes > math.MaxInt32 {
		d.markMalformed()
	}
	value := d.readSection()
	o.valueSizeBytes, o.valueOffset, o.encodedValueSizeBytes = int(valueSizeBytes), value.offset, len(value.data)-value.offset
	o.valueChecksum = mvcc.GetEncodedValueChecksum(value.data[value.offset:])
}

// keyCollector checks the structure of transactions and collects the single keys that they may look up.
type keyCollector struct {
	// keys never grows beyond its capacity; further keys are left out.
	keys [][]byte
}

func (k *keyCollector) isFull() bool { return len(k.keys) == cap(k.keys) }

// clearKeys also drops the references to the commands.
func (k *keyCollector) clearKeys() {
	clear(k.keys)
	k.keys = k.keys[:0]
}

// addKey skips an implied key that was just added.
func (k *keyCollector) addKey(key []byte) {
	if len(key) == 0 || k.isFull() || (len(k.keys) != 0 && &k.keys[len(k.keys)-1][0] == &key[0]) {
		return
	}
	k.keys = append(k.keys, key)
}

// addCommand ignores commands other than Txn. After it has accepted a Txn, no later pass can find a malformed field.
func (k *keyCollector) addCommand(data []byte) error {
	kind, fields, err := openCommand(data)
	if err != nil || kind != commandTxn {
		return err
	}
	var t transaction
	if fields.readTxnCommand(&t); !fields.isComplete() || !k.addTransaction(&t) {
		return ErrMalformedCommand
	}
	return nil
}

// addTransaction visits all branches of t, and reports whether they are well formed.
func (k *keyCollector) addTransaction(t *transaction) bool {
	compares := t.compares
	var c compare
	for compares.hasMore() {
		if compares.readCompare(&c, t.impliedKey); len(c.rangeEnd) == 0 {
			k.addKey(c.key)
		}
	}
	return compares.isComplete() && k.addBranch(t.success, t.impliedKey) && k.addBranch(t.failure, t.impliedKey)
}

func (k *keyCollector) addBranch(branch decoder, impliedKey []byte) bool {
	var o operation
	for branch.hasMore() {
		branch.readOperation(&o, impliedKey)
		switch {
		case o.kind == operationPut, o.kind == operationDeleteRange && len(o.rangeEnd) == 0:
			k.addKey(o.key)
		case o.kind == operationTxn && !k.addTransaction(&o.nested):
			return false
		}
	}
	return branch.isComplete()
}
