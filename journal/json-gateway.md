# The JSON gateway

Patroni, etcd3gw and curl got 404. etcd's gateway is a gRPC client of its own member, and holds each response encoded, decoded and as JSON. A Range of 1.5 GB cannot fit a budget that way.

## Decision

An HTTP request is another `api.Stream`. The handler queues protobuf pieces, and a writer goroutine converts them. The gateway needs only `rpc.HTTPCall` from the transport, and nothing from grpc-go's server.

| Conversion | Memory | Verdict |
|---|---|---|
| protojson for the whole response | Several times the response | Not built |
| protojson for each key-value | Several times the largest value, awaited while pieces are held, which can deadlock | Not built |
| Our own encoder for every type | Constant | Not built: it duplicates the library |
| protojson up to 512 bytes; larger messages split by field, values in base64 blocks | Constant | Chosen |

etcd3gw parses each HTTP chunk as one object. So a stream collects a whole message when `write_buffers` grants the memory at once, and otherwise [copies it to disk](bugs/etcd3gw-stops-at-a-split-message.md). That pool has no waiters, so the buffer cannot block the message's next piece.

## Measurements

One member on two cores, and one Go HTTP/1.1 client on two others, which counted the results in every response. Three alternating runs on a busy machine; they vary up to threefold.

| Per second | Levee | etcd 3.7.4 | Median ratio |
|---|---|---|---|
| Put of 256 B, 1 client | 429, 603, 1,216 | 382, 376, 728 | 1.6 |
| Put of 1 KiB, 64 clients | 5,708, 7,985, 11,181 | 3,542, 4,158, 6,129 | 1.8 |
| Put of 32 B, 64 clients | 6,912, 11,985, 18,241 | 4,147, 4,334, 6,241 | 2.8 |
| Put of 1 MiB, 1 client | 46, 36, 46 | 22, 35, 32 | 1.4 |
| Get, 1 client | 1,449, 3,205, 5,170 | 851, 795, 1,287 | 4.0 |
| Get, 64 clients, uneven keys | 11,518, 21,411, 27,280 | 4,198, 7,217, 8,821 | 3.0 |
| Renewal, 64 clients | 7,232, 16,748, 23,768 | 7,258, 9,257, 9,260 | 1.8 |
| Events to 200 watches | 51,310, 30,895, 53,732 | 21,127, 28,451, 30,860 | 1.7 |
| Range of 20,000 × 1 KiB, in ms | 106, 102, 79 | 373, 321, 401 | 3.5 |
| Range of 10,000 × 32 B, in ms | 32, 32, 29 | 51, 43, 46 | 1.6 |

No row was profiled. A Range of 1.5 GB took up to 8.5 s with a budget of 256 MiB, and eight at once took 20 s. The peak resident memory was 150 MiB.
3,000 idle watches took 32 KiB of heap and stack each, and were charged 93 KiB. The charge includes an estimate for a blocked writer.

## What failed

- The HTTP/2 stream buffer was 8 KiB, but a client may send 64 KiB before it has the server's SETTINGS.
- net/http cancels a request when a read times out, so the timeout was sometimes reported as a cancellation. The deadline now decides.
- Stop reset a new watch in one of six loaded runs. The reset of unfinished handshakes stayed armed until the dispatching goroutine ran again. It is now disarmed first, and 60 loaded runs passed.
- The test of 150 stalled Ranges assumed that a new connection is always admitted. At 128 MiB they reach the limit of connections, so a new client gets 503 and must retry. The test's client now connects first; its probe does not.

## Requests from web pages

The first version had etcd's default, `--cors=*`, and like etcd only withheld response headers from other origins. A browser sends a plain POST without asking first,
so any page could write, and an upgrade from a release without a gateway would have opened that silently. A POST whose `Origin` is not in `--cors` now gets status 403, and the default is empty.
Browsers send `Origin` with every POST, also after DNS rebinding, and other clients send none. The cost is one flag for a browser-based tool that relied on etcd's default.
