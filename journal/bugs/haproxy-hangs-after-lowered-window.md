# HAProxy 2.6 in HTTP/2 mode can hang after a lowered window

- **Found by** the clients tester, as a regression of [the window for canceled writes](canceled-writes-delay-renewals.md). etcd 3.7.4 fails in the same run.
- **Symptom.** Behind HAProxy 2.6.12 with `proto h2` on both sides, one connection had 2,000 leases and 90 writers with a timeout of 500 ms. After a 3 s pause of the member, no call succeeded, and all leases expired. With 30 leases it recovered.
- **Cause.** HAProxy forwards clientv3's `user-agent`, so the member lowers the window as for grpc-go. HAProxy acknowledges that setting, and then sends no more frames. Its defect was not diagnosed, and newer versions were not tried.
- **Open.** No fix was built. There is no test, because the hang needs HAProxy.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
