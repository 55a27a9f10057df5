# The members of a cluster with nearly 64 voters could not connect

- **Found by** the tester of the core, by reading.
- **Symptom.** A dialer's first frame exceeded the acceptor's limit of 8 KiB.
- **Cause.** It has about 130 bytes for each voter, and the peer URLs may take 4 KiB.
- **Fix.** The limit is 16 KiB. A voter's token hash is omitted if it is the cluster's, which every release compares too. So 64 voters also fit the limit of 0.3.0 and 0.4.0, with 1 KiB of peer URLs.
- **Cost.** An unidentified connection can hold 8 KiB more. Two members of earlier releases still refuse each other's long form.
- **Test.** `TestHelloOfAClusterWithTheMostVotersIsAccepted`.
