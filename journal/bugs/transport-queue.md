# grpc-go's queue behind a blocked socket killed a member

- **Found by** the transport tester.
- **Symptom.** Three inputs OOM-killed a member of 2 GiB, each while the client did not read: stock clientv3 Gets that timed out behind a stalled proxy (30 s), HEADERS frames with a used stream ID (30 s), and calls with invalid binary metadata (12 s).
- **Cause.** grpc-go's reader queues work for its writer, and stops only at 10,000 items for each connection, or never for GOAWAY. The client's RST_STREAM released a stream's charge while its items still kept the stream alive. Calls that grpc-go rejects never reached the ledger.
- **Fix.** The frame reader inserts an empty SETTINGS frame as a barrier, and the frame writer removes its acknowledgement. The queue is FIFO, so that shows which items are gone. A reset stream stays charged until its barrier has passed. All other frames count toward 6 KiB for each connection, at which the reader waits; rejected headers count as all of it.
- **Other attempts.** Two designs were dropped on paper. Counting frames during one blocked `Write` misses a slow reader, because the writer takes one item for each DATA frame of 16 KiB. grpc-go's own limit is an experimental environment variable for the whole process, exempts GOAWAY, and charges nothing.
- **Cost.** One more queue item for each canceled call, and for about 30 control frames. A client that does not read is not read either after about 100 control frames.
- **Test.** `TestFramesBehindABlockedWriterAreChargedOrUnread`; `TestClientReceivesOnlyTheAcknowledgementsOfItsOwnSettings` guards the removal.
