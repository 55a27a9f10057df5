package http2

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// MaxHeaderListBytes limits a request's header fields, each of which counts 32 bytes beside its text.
	MaxHeaderListBytes = 8 << 10
	// headerTableBytes holds a client's constant fields. Its timeouts fill any table, at four times the nominal size.
	headerTableBytes              = 1 << 10
	defaultHeaderTableBytes       = 4 << 10
	defaultHeaderTableExcessBytes = 4 * (defaultHeaderTableBytes - headerTableBytes)
	// fieldMemoryBytes is the memory of a field apart from its text, in a slice that has just doubled.
	fieldMemoryBytes = 80
)

// staticField is the encoding of a field of HPACK's static table.
var staticField = []byte{0x82}

var pseudoFieldNames = []string{":method", ":scheme", ":authority", ":path"}

// Request is the immutable header list that opened a stream.
type Request struct {
	Method, Scheme, Authority, Path string
	// Fields omits the pseudo-header fields above.
	Fields []hpack.HeaderField
}

// headerList is a decoded header block.
type headerList struct {
	Request
	// listBytes is the size that MaxHeaderListBytes limits, and memoryBytes the heap.
	listBytes, memoryBytes int
	// contentBytes is the value of content-length, or -1.
	contentBytes int64
	// pseudoFieldMask has a bit for each index of pseudoFieldNames that has occurred.
	pseudoFieldMask uint8
	isMalformed     bool
}

func (l *headerList) addField(field hpack.HeaderField) {
	if l.listBytes += int(field.Size()); l.listBytes > MaxHeaderListBytes {
		return
	}
	l.memoryBytes += len(field.Value)
	isValid := httpguts.ValidHeaderFieldValue(field.Value)
	if field.IsPseudo() {
		isValid = isValid && l.tryAddPseudoField(field)
	} else {
		isValid = isValid && l.tryAddRegularField(field)
	}
	l.isMalformed = l.isMalformed || !isValid
}

func (l *headerList) tryAddPseudoField(field hpack.HeaderField) bool {
	index := slices.Index(pseudoFieldNames, field.Name)
	if index < 0 || l.pseudoFieldMask&(1<<index) != 0 || len(l.Fields) > 0 {
		return false
	}
	l.pseudoFieldMask |= 1 << index
	*[]*string{&l.Method, &l.Scheme, &l.Authority, &l.Path}[index] = field.Value
	return true
}

func (l *headerList) tryAddRegularField(field hpack.HeaderField) bool {
	const typicalFieldCount = 6
	if l.Fields == nil {
		l.Fields = make([]hpack.HeaderField, 0, typicalFieldCount)
	}
	l.Fields = append(l.Fields, field)
	l.memoryBytes += fieldMemoryBytes + len(field.Name)
	switch field.Name {
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		return false
	case "te":
		return field.Value == "trailers"
	case "content-length":
		sizeBytes, err := strconv.ParseUint(field.Value, 10, 63)
		isFirst := l.contentBytes < 0
		l.contentBytes = int64(sizeBytes)
		return err == nil && isFirst
	}
	return httpguts.ValidHeaderFieldName(field.Name) && field.Name == strings.ToLower(field.Name)
}

// checkRequest returns the code with which to reset a new stream, or ErrCodeNo.
func (l *headerList) checkRequest(endsStream bool) http2.ErrCode {
	switch {
	case l.listBytes > MaxHeaderListBytes:
		return http2.ErrCodeFrameSize
	case l.isMalformed || l.Method == "" || l.Scheme == "" || l.Path == "" || endsStream && l.contentBytes > 0:
		return http2.ErrCodeProtocol
	}
	return http2.ErrCodeNo
}

// headerDecoder owns the HPACK table that a client fills.
type headerDecoder struct {
	decoder *hpack.Decoder
	// list is empty outside decodeBlock.
	list headerList
}

func newHeaderDecoder() *headerDecoder {
	d := &headerDecoder{}
	d.decoder = hpack.NewDecoder(defaultHeaderTableBytes, d.list.addField)
	return d
}

// shrinkTable follows the client's acknowledgement of headerTableBytes.
func (d *headerDecoder) shrinkTable() {
	d.decoder.SetAllowedMaxDynamicTableSize(headerTableBytes)
	d.decoder.SetMaxDynamicTableSize(headerTableBytes)
}

// decodeBlock retains neither block nor the result.
func (d *headerDecoder) decodeBlock(block []byte, list *headerList) error {
	d.list.contentBytes = -1
	_, err := d.decoder.Write(block)
	if err == nil {
		err = d.decoder.Close()
	}
	if err != nil {
		return newConnectionError(http2.ErrCodeCompression, "%v", err)
	}
	*list = d.list
	// The decoder references its last input, which would keep a pooled buffer alive.
	_, _ = d.decoder.Write(staticField)
	d.list = headerList{}
	return d.decoder.Close()
}
