# Spreading lists and watches over the members

**Problem.** clientv3 sends consecutive calls to consecutive members, however busy they are. On [separate machines](limits-on-separate-machines.md), three of five members waited for requests for half of
`production`, and one follower with 1.5 cores kept it from ending.

## Options

| Option | Result |
|---|---|
| A fixed limit of 0.5 s on a member's queue of pages | An earlier prototype. 96 of 150 paginated lists ended instead of 5 to 9, but 8% of the pages were admitted at random and took 22 s. Every member of a busy cluster would refuse |
| Equal numbers of open lists | By calculation: at the end of a storm, most remaining lists sit on the slow member. Not built |
| The slow member relays from another | It still encrypts and sends every byte, which is most of a list's cost. Not built |
| A limit on the delay, relative to the other members | Chosen |

**The signal** is the time that lists wait for the member, divided by the MiB that it sends. It covers CPU time, the disk, the link and the wait for a read index, and compares pages with streams.
A refusal that depended only on that mean would oscillate: the member drains, looks fast, and gets everything. So a member predicts the delay of one more list from its recent throughput, which limits
its open lists to a number that follows that throughput.

**Streams** get one repetition, which the next member cannot recognize. So only one member may refuse them. One risk remains: a stream whose repetition another member has already used up, by a reset for memory
or by a GOAWAY in the second before the leader learns of it, fails with `Unavailable`.

## Results

The simulation has five members that send in FIFO order, and 100 lists. The figures are the storm's time over its bound.

| Members' rates | Equal shares, calculated | Pages | Half streams | Streams |
|---|---|---|---|---|
| One at a tenth | 8.2 | 1.02 | 1.15 | 1.07 |
| Two at a half | 1.6 | | 1.39 | |

`slow-member` at scale 0.12, with 60 controllers and a follower of 0.4 cores, one run each on a busy machine. Both were valid.

| | Before | After |
|---|---|---|
| Storm time, beside a bound of 36.6 s | 84.0 s | 37.9 s |
| Median controller | 18.5 s | 9.5 s |
| Open lists on the slow member; on the others | 17; 0.3 to 1 | 4; 3 to 10 |
| Page p99 on the slow member | 10.1 s | 0.8 s |

## What remains

- A second slow member keeps its share of the streams. So does the only one when all streams begin within its first report, as in `plain`.
- Running watches move only from a member whose apply is over 5 s behind. Such a member still spends CPU time on each refusal. Draining its connections would end that, and is the only way behind a TCP balancer.
- The signal does not include catch-up, so a member with only watches refuses none.
