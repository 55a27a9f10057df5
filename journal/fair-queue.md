# One fair queue

**Problem.** The scheduler shared tokens among classes and connections, but work also waited in eight FIFO limiters around it: two for lists, one for count tables, one pair for
point reads and four for Txns. Nothing could put a caller first, so a list of 60 MB took 18 to 66 s in a storm, against 0.15 s on an idle member. Short lists gave up
their slots for good at their first wait for the client, and later pages took slots past the limit. With slow clients, 950 short lists ran at once, at four times the cost per byte.

## The structure

`fairqueue.Queue` is a tree: priority, tenant, then client or key order. Every wait uses it, directly or as a `Semaphore`.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| One instance or one type? | One type. The scheduler's token buckets join the classes | One instance: a Txn that waits for apply and a list that waits for the cache compete for nothing |
| Tags | Finish times (self-clocked), so nothing is kept for an absent tenant | Start times: a tenant with one request at a time returns at the head of the queue, whatever its weight |
| Priority | 32 times the share of the next lower one | Strict order starves the lowest. A factor on the weight lets many tenants outweigh it |
| How the tenant travels | In the context | A parameter in some forty signatures, for a value that only a waiting request needs |
| Slots of lists | A semaphore for each priority | One for all: lists that have converged end their turns together, 0.5 GB apart |

A high-priority request also costs its class an eighth, so watch catch-up and short lists do not halve its share. Its block loads go first, and it waits for no list of another priority.

## Slots, in simulation

`go test ./internal/read/scan -v -run Simulated -simulation-scale 1`, seed 1. Seconds of the last / the median controller / bytes read per byte sent.
The columns are the part of its slot that a short list keeps while it waits for its client.

| Storm | Before: none, for good | An eighth | **A quarter** | A half |
|---|---|---|---|---|
| 3,000 short lists that their clients limit | 61 / 39 / 0.98 | 61 / 43 / 1.04 | 61 / 33 / 0.35 | 61 / 32 / 0.26 |
| 600 controllers with four ranges | 24 / 20 / 0.61 | 25 / 21 / 0.64 | 24 / 20 / 0.61 | 25 / 21 / 0.64 |

**Wrong guess: queueing again is enough.** It limits the lists only while the member is the bottleneck. Behind slow clients 512 lists ran, and a list's blocks were evicted before its neighbor reached them.
The price of a quarter is that 256 slow short lists make the next one wait until one of them ends. A half would limit clients of 6 MB/s to 770 MB/s in all.

Later pages now wait for a slot. So that they do not wait for a stream to end, a long list queues again after every four blocks. The five simulated storms with pages or 300 lists changed by less than 3%.
[That wait, and the quarter on an idle member, were later removed.](bugs/slow-clients-hold-list-slots.md)

## A high priority on a real member

One member and all clients on 5 cores, in `storm plain --scale 0.25 --controllers 200 --write-rate 3000`. A patched build took the priority from the request's metadata.
Three more clients each listed 60 MB every 2 s, which takes 0.1 to 0.2 s before the storm. One storm for each row; every row adds one change.

| Change | High, s | Normal, s | Low, s |
|---|---|---|---|
| The queue alone | 0.5 to 1.3 | 2 to 25 | 6 to 17 |
| Its read-ahead ignores lists of lower priorities | 0.5 to 1.4, on a machine that was a fifth slower | 4 to 29 | 11 to 21 |
| It may take tokens 20 ms early | 0.4 to 0.7 | 2 to 30 | 9 to 21 |

Being first in the queue was not enough: each of its 240 chunks still waited for the timer that grants tokens. A lone low-priority list can beat one of 200 normal ones, because its priority gets a 33rd in all.
