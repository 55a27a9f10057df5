# A connection flood reset running health probes

- **Found by** the transport tester, as a lead from reading.
- **Symptom.** While new connections were refused, an HTTP request on a connection older than 2 s could be reset, such as a slow `/readyz` or `levee top`.
- **Cause.** A connection counted as idle and unused if it had no gRPC call.
- **Fix.** One with a running HTTP request is not idle.
- **Cost.** None.
- **Test.** `TestConnectionWithARunningHTTPRequestIsNotIdle`.
