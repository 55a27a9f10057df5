# Canceling a large Range could reset its connection

- **Found by** the tester of the fixes to revocation and transport.
- **Symptom.** About one in 30,000 canceled Ranges of 3 MB failed all calls of its connection.
- **Cause.** grpc-go refuses writes before it cancels the stream's context. In between, the handler took the stream for a truncated one that the client still reads.
- **Fix.** A stream whose write the transport has refused counts as dropped.
- **Cost.** None.
- **Test.** `TestResetInsideAMessageKeepsTheConnection`.
