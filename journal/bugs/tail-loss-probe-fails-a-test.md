# A tail loss probe failed the test of a silent client

- **Symptom.** On saturated cores, the silent client of `TestSilenceAfterABacklogIsAStallOnlyWithoutDroppedInput` lost its connection in 14 of 1,125 runs.
- **Cause.** The test's client sent its preface, settings and headers without waiting for acknowledgements. In each failed run its kernel had retransmitted one segment,
  presumably as a tail loss probe, since loopback loses nothing. The receiver counts a duplicate as a drop, so the case "no dropped input" had a drop.
- **Fix.** The client keeps one segment in flight. The assertions and timeouts are unchanged. It failed in none of 1,125 runs beside the old version.
- **Unchanged.** Linux has one drop counter for a socket, so the member can still [close a connection needlessly](pause-blocks-connections.md) after a pause. Its client reconnects.
