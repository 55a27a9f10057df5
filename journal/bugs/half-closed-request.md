# A stream that was half-closed inside a message occupied a core

- **Found by** the transport tester.
- **Symptom.** A Watch stream that ended after the 5-byte prefix of a message got no status, and used one core for as long as it was open.
- **Cause.** The transport returns a plain `io.EOF` if no byte of the body has arrived. The handler took that for a half-close, while the five bytes still counted as input.
- **Fix.** `endReceive`, which every method's reads pass, turns an end inside a message into `Internal`, as etcd does.
- **Cost.** None.
- **Test.** `TestHalfCloseInsideAMessageFailsTheStream`, for every length of a truncated message.
