# Mirror listed repeatedly through grpc-proxy

- **Found by** the clients tester, from reading the code.
- **Symptom.** Each watch that the proxy shares with another client caused a full list.
- **Cause.** The proxy makes the `created` response of such a watch by itself, without a cluster ID, which `Mirror` took for a restored cluster.
- **Fix.** A watch response without a cluster ID is not compared.
- **Cost.** None.
- **Test.** `TestCreatedResponseWithoutClusterIDCausesNoList`.
