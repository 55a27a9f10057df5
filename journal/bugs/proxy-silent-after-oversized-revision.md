# A revision above 2 GiB silences the watches behind grpc-proxy

- **Found by** a developer, as a remaining case of [the silence after an eviction](proxy-silent-after-eviction.md).
- **Symptom.** After one `DeleteRange` of 2 GiB of watched values, a watch of another key through the same proxy gets no event and no error.
- **Cause.** The proxy adds `prev_kv` to every watch and never sets `fragment`. The member evicts the stream that the proxy's watches share, and the proxy drops that status.
- **Fix.** The member cancels only that watch, as compacted. It first sent [unrequested fragments](unrequested-fragments.md). With `Unavailable`, the proxy would resume at the same revision without end.
- **Cost.** The client of that watch must list again.
- **Test.** `TestOversizedRevisionDoesNotSilenceAProxy`.
