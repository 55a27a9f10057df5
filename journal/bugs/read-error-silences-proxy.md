# One failed disk read silenced the watches behind grpc-proxy

- **Found by** the clients tester.
- **Symptom.** One read of one member's log failed with `EIO` for a watch of old revisions. All watches of the proxy then got no events and no error.
- **Cause.** The stream ended with `Unknown`, after which clientv3 does not resume. The proxy [drops such errors](proxy-silent-after-eviction.md).
- **Fix.** A recognized proxy gets `Unavailable`, and resumes on its next endpoint. The member logs the error.
- **Rejected.** `Unavailable` for all clients: one with a single endpoint would retry a lasting error silently, and now gets it.
- **Cost.** If no member can read the event, the proxy's stream restarts about ten times a second until that watch is cancelled.
- **Test.** `TestReadErrorLetsOnlyAProxyResume`.
