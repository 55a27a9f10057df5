# Paused watchers on a Unix socket OOM-killed the member

**Found by** the tester of clients and connectors. Release 0.4.0 has it.

**How it showed.** 2,500 paused watchers on `unix://` killed a member of 512 MiB within a second, with over 400 MiB of kernel memory.

**Cause.** Each socket had the kernel's send buffer of 208 KiB. The member closes stalled connections to free such memory, but the output of
a Unix socket lies in the peer's queue, and stays charged to the sender after a close.

**Fix.** Admission reserves the most that the socket's output can take. Large send buffers share half of the sockets' budget, and all others have 8 KiB.
A closed socket with unread output keeps a descriptor and its charge, until the peer has read or closed.

**Cost.** A Unix connection takes 43 KiB instead of 24 KiB. Large responses need more system calls on those with the small buffer.

**Test.** `TestUnreadOutputOfUnixSocketsIsChargedUntilThePeerReadsOrCloses` in `rpc`.
