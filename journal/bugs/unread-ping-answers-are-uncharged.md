# Unread answers to pings were outside the budget

**Found by** the HTTP/2 tester, by reading.

**Cause.** net/http, which serves the gateway's HTTP/2, keeps reading while its writer is blocked, and queues up to 10,000 answers on each connection. No reservation covers them, and they need no credentials.

**Fix.** The reader of such a connection waits while a write is in progress. The input then stays in the socket, whose memory is limited.

**Cost.** A cancellation from a client that does not read its socket is seen only when it reads again, or closes the connection.

**Test.** `TestHTTP2ClientThatDoesNotReadQueuesNoAnswers`.
