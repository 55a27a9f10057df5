# An empty SetEndpoints made the next List panic

- **Found by** the clients tester.
- **Symptom.** `index out of range [0] with length 0`.
- **Cause.** The client ignored the empty list only after passing it to clientv3, whose `Dial` reads the first endpoint.
- **Fix.** `SetEndpoints` returns first.
- **Cost.** None.
- **Test.** `TestEmptyEndpointListIsIgnored`.
