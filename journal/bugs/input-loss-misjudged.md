# The check for dropped input closed a healthy connection, and missed a blocked one

- **Found by** the reviewer of [that check](pause-blocks-connections.md), as two leads from reading. Tests on real sockets confirmed both causes.
- **Symptom.** A client whose write had waited 1 s for memory, and that then sent nothing for 3 s, could lose its connection. Over TLS, a connection could stay blocked after a pause of the member.
- **Cause.** The socket's drops were sampled only after a backlog, so an older, harmless drop counted as new. And a backlog was measured in frame headers, of which a part of a TLS record has none.
- **Fix.** The sweeper also samples a connection whose reader is paused. One socket read of 2 KiB counts as a backlog.
- **Cost.** Two more system calls in a sweep for each busy reader. A pause of the whole member also stops the sweeper, so the needless reconnection after it remains possible.
- **Test.** `TestDropBeforeAPauseOfTheReaderIsNoLoss`, `TestPartOfATLSRecordIsABacklog`.
