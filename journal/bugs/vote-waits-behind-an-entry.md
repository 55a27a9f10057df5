# Votes waited behind a log entry that found no space

**Found by** the author of [the fix for votes](vote-needs-free-space.md), by reading.

**How it showed.** In a test: once another program had taken the last byte, the write of an accepted entry waited, and so did every later vote.

**Cause.** A member stops accepting entries only after it has measured its disk. The log is written in order, and Raft cannot take back an entry that it has handed to the log.

**Fix.** A member allocates 32 MiB in eight files, which is the limit of its unwritten entries. Only a failed write of the log on an exhausted disk releases them, one at a time,
because the other program may take what the log does not use at once.

Rejected: a separate file for votes. A vote's response must follow the entries before it, and the witness covers one sequence of writes.

**Cost.** `NOSPACE` comes 32 MiB earlier. On a disk below 4 GiB the reserve shrinks, and can be less than the unwritten entries.

**Test.** `TestVoteFollowsAnEntryThatFindsNoSpace`.
