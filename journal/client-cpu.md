# The client's CPU for compressed lists

## Profile and roofline

`storm compressed-pods --scale 0.1 --controllers 120 --members 1` on 3 shared cores cost the controllers 0.31 s for each listed GB. MinLZ decoding was about half of that,
one copy of the decoded bytes an eighth, and the benchmark's checksum a twentieth. Decoding alone, in a loop, costs 0.13 s/GB.

## Options

| Option | Result |
|---|---|
| Decode each block at the end of the message, and move only the bytes after a skipped range | Chosen: 0.21, 0.27, 0.22 s/GB instead of 0.27, 0.25, 0.29, in alternating runs with `--scale 0.05 --controllers 200` |
| A higher level, for fewer and longer matches | A wrong guess: decoding gets slower |
| MinLZ's lowest level | Not adopted: it saves a member 0.11 s for each GB that it loads, but every client receives 6% more |
| Other block sizes | No faster to decode |

5,000 Pods, one run each. Ratio, and s/GB for encoding and decoding:

| Block | Level -1 | Level 1, in use | Level 2 |
|---|---|---|---|
| 128 KiB | 8.4, 0.44, 0.132 | 8.9, 0.53, 0.140 | 9.1, 0.98, 0.172 |
| 256 KiB, in use | 9.5, 0.39, 0.126 | 10.1, 0.50, 0.130 | 10.3, 0.95, 0.187 |
| 1 MiB | 10.5, 0.38, 0.145 | 11.3, 0.55, 0.141 | 11.5, 0.98, 0.150 |

## Distance to 12 s

By calculation, 450 GB at 0.23 s/GB are 104 CPU s, or 5 s on the 22 cores that the writes leave. So the clients do not explain a storm of 25 s.
In the profile, block loads were 70% of the member's list CPU. Each member loads all 6 GB, at about 2 s/GB, within the scheduler's limit for bulk work, so that is the probable limit. The full scale was not measured after this change.
