# A stream that opened during a burst stopped after its first KiB

- **Found by** the tester of the lowered request window ([the fix](burst-cannot-wait.md) that caused it).
- **Symptom.** In 128 MiB, about half of 20 leases whose eetcd renewal streams opened during 100 Puts of 100 kB expired 68 renewals later. In 8 of 22 bursts of 400 Puts, the last Puts hung for 10 s and failed.
- **Cause.** gun 1.3.3 applies `SETTINGS_INITIAL_WINDOW_SIZE` only to new streams, so these kept 1 KiB. The member extended windows only during the burst, and grpc-go sends its first update after 16 KiB.
- **Fix.** On a connection whose window has ever been lowered, each stream gets its one extension also after the burst. With the restored setting, that is still within grpc-go's 64 KiB.
- **Cost.** One more WINDOW_UPDATE frame for each of that connection's streams that has sent half of the lowered window and is not half-closed.
- **Test.** `TestStreamThatKeepsItsLoweredWindowIsExtendedAfterTheBurst`.
- **Suspicion, refuted.** A stream that gun opened before the burst keeps 64 KiB, and gets the extension too. Its memory cannot exceed its charge: the ledger charges each frame, not the window, and grpc-go resets a stream above 64 KiB of unread input.
  A raw client sent 63 KiB on each of 200 such streams, whose responses it did not read, to a member of 2 GiB. The heap grew by 12.6 MiB and the pools by 11.7 MiB; the handlers' charges already covered 1.0 MiB.
  After 16 KiB more, all 200 got `FLOW_CONTROL_ERROR`, and both fell. `TestStreamThatIgnoresTheLoweredWindowIsChargedAndThenReset` pins that.
- **Open.** Of 400 eetcd Puts of 30 kB, up to 142 are still refused by `write_streams` without their wait; without the lowering, up to 11. Probably the streams that were open before it send their whole requests.
  `TestBurstWaitsIfOpenStreamsIgnoreTheLoweredWindow` shows the symptom with a worse client; requests in the order of their streams did not.
  In one of 36 bursts, gun closed its connection with `RST_STREAM frames MUST be 4 bytes wide`. Its parser reports that for an incompletely received frame too; no trace confirmed this cause.
