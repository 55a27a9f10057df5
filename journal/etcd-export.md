# Export to etcd

**Problem.** Copying keys back with Put loses revisions and leases.

etcd's file is a B+tree in revision order. Levee has the history in that order, but the compacted state only in key order.

| Option | Result |
|---|---|
| Insert into bbolt in key order | Not built. Each small transaction would copy leaves all over the file |
| Sort only the index rows, then read each value | Not built. One random read for each key |
| Sort whole rows externally, then append | Chosen. Pebble without compactions is that sort, and bbolt writes full pages |

A backup of 499 MB with 314,921 keys became 1.25 GB in 21.6 s, with `--memory-budget 128MiB` and a peak of 72 MiB of anonymous memory (one run, no cgroup, a shared VM).
`etcdutl snapshot status` gave the same revision and key count. A store of 6 GB was not tried.

An export of 2 million keys in 128 MiB was suspected of never ending. It ends: after 68 s with a compacted history, and after 160 s with keys in random order and their whole history.
The peaks of anonymous memory were 59 and 50 MiB (one run each, values of 100 bytes, a cgroup, a saturated machine). The history is slower because it reads the values in random order.
