# A compaction inside a paused client's message ends its idle watches

- **Symptom.** 200 clients paused for 45 to 90 s during Puts of up to 1.4 MB and frequent compactions, on a member of 256 MiB. 170 lost their connections, and 170 idle watches ended with `ErrCompacted`.
  `experimental/recipes` and `naming` ignore that error, so a held barrier would open.
- **Cause.** A begun gRPC message must be completed before anything else is sent on its stream. If its rest does not fit in a quarter of `watch_send`, and is compacted after its pin of 30 s has expired, the member closes the connection.
  clientv3 resumes an idle watch at the revision of its last response, which is compacted too.
- **Options, none built.**

  | Option | Objection |
  |---|---|
  | Keep the pin until the drain timeout | One paused client delays all reclamation for 10 minutes |
  | Pad the message, and address it to an unknown watch ID | A client that ignores watch IDs receives wrong values |
  | Write the rest of the message to a temporary file | It needs a charge against the disk's free space. This is the most promising one |

- **Remedy.** Use a separate client for locks, barriers and resolvers.
- **Open.** It was seen in one run, and has no test. The cause is inferred: the member logged no other reason for closing. A single client that paused inside a deletion of 150 MB,
  with a compaction and `Defragment`, kept its idle watch. With values of up to 300 kB, pauses of up to 30 s and 512 MiB, none of 400 clients lost its connection.
