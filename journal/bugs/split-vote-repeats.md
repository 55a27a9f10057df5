# One split vote repeated for up to a minute

- **Found by** the core tester.
- **Symptom.** With 60 ms between three members, two of six leader crashes left the survivors without a leader for 41 and 65 s. Their terms kept rising.
- **Cause.** Only the first campaign was at a random time. A candidate's timeout had no random part, so two candidates that began within one network delay stayed in phase, and the backoff made each repeat longer.
- **Fix.** A candidate's timeout gets a random part of up to its own length.
- **Cost.** After a failed election, the next one starts half an election timeout later on average.
- **Test.** `TestLiveness/split_vote_on_slow_links`.
