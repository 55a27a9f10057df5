# A connection kept its largest headers outside the ledger

**Found** by reading, during the work on [idle clients](../idle-clients.md) (the table), and by the transport tester (the buffers).

**Symptom:** a client that ignores the advertised HPACK table of 1 KiB took 6 kB more than its connection's charge. One call with 7.5 kB of metadata
left a buffer of that size for the life of the connection, and an error that quoted such metadata left several times as much.

**Cause:** grpc-go always decodes with a table of 4 KiB, and never shrinks the buffers of its framer, its decoder or its encoder.

**Fix:** the frame reader follows the size of the client's table from the instructions of each header block, without decoding strings. It and the frame writer raise the connection's charge
to cover the largest table, frame and header block so far. A connection that cannot get that memory is closed.

Rejected: charging every connection the maximum would more than triple its charge. Closing each connection that exceeds 1 KiB would break a client that sends calls before it has read the member's settings, which HTTP/2 allows.
Looking only at a block's first byte misses a size update that follows a field, which the decoder accepts while its table is empty.

**Cost:** while `connections` is full, an established client is disconnected by its first header block above 1 KiB.

**Tests:** `TestHeaderTableAboveTheAdvertisedSizeIsCharged`, `TestBuffersOfLargeHeadersAreCharged` and `TestConnectionWithoutMemoryForItsHeadersIsClosed`.
