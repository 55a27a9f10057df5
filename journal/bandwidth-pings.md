# grpc-go's bandwidth pings

**Problem.** In `production`, the writes and the long-lived watchers take 13 of the 26 busy cores before any list starts, and the members' frame readers were 7% of their profile.
A grpc-go client with default options sends a ping with the first DATA frame after each acknowledgement, to estimate the bandwidth-delay product. It stops only at a window of 16 MiB,
which small responses never reach. So each watch event and each Put's response cost three writes, three reads and their wakeups, instead of one.

| Option | Verdict |
|---|---|
| Tell users to set a fixed window | It turns the estimator off, but needs a change in every client |
| Send the acknowledgement with the next response | Not built. It saves one of the three writes, because the client then pings again |
| Never acknowledge | The windows would stay at 64 KiB, and RFC 9113 requires an answer |
| **Delay it until a quarter of the client's window was sent, for at most 10 s** | Chosen. The client raises a window only after a sample of two thirds of it, so no such sample is delayed |

The ping has a fixed payload and no timeout. Every other ping, such as a keepalive, is answered at once, after the delayed one.
RFC 9113 recommends a high priority for acknowledgements, and this departs from that. A delay also inflates the client's average round trip, which decays tenfold with each later sample.

## Its own gain

`levee-bench storm production --members 3 --objects 40000 --controllers 1 --arrival-spread 0s --slow-controller-fraction 0 --watchers 3000 --prefix-watchers 4 --write-rate 6000 --write-clients 8 --warm-up 12s --seed 1`
on 8 cores. The figures are those of the warm-up.

| | Members' cores | Writer's | Watchers' | Write p50, ms |
|---|---|---|---|---|
| Prompt acknowledgement | 3.4, 3.1, 3.1 | 1.1, 1.0, 1.0 | 2.4, 2.2, 2.3 | 21, 16, 30 |
| After a quarter of the window | 3.0, 2.9, 2.9 | 1.1, 1.0, 1.0 | 1.8, 1.7, 1.7 | 13, 10, 10 |
| After three quarters | 2.9, 2.9 | 1.1, 1.1 | 1.7, 1.5 | 11, 10 |

The sum fell by 14%. This load has only 40 namespaces, so its watchers get more events than those of a full storm.
Three quarters let the windows grow without need, which saves window updates too. That gain is within the noise, so the client's estimate stays undisturbed.

At full scale, `production` with seed 42 took 149.6 s at fec2014 and 127.0 s at 8b32955, one run each. The first had 0.8 cores of steal and the second 0.1, so a part of that is noise.
In the warm-up the members used 8.9 and then 7.2 cores, and the watchers 3.1 and then 2.3. The median controller took 113 and 94 s, and the write p99 was 144 and 111 ms.
