# A revision above 2 GiB silences the watches behind grpc-proxy

- **Found by** a developer, as a remaining case of [the silence after an eviction](proxy-silent-after-eviction.md).
- **Symptom.** After one `DeleteRange` of 2 GiB of watched values, a watch of another key through the same proxy gets no event and no error.
- **Cause.** The proxy adds `prev_kv` to every watch and never sets `fragment`. The member evicts the stream that the proxy's watches share, and the proxy drops that status.
- **Fix.** The member sends fragments, which clientv3 reassembles although it did not request them. With `Unavailable`, the proxy would resume at the same revision without end.
- **Cost.** The proxy holds the whole revision in its memory.
- **Test.** `TestOversizedRevisionDoesNotSilenceAProxy`.
