# A voter that returned from a long reboot caused an election

- **Found by** a reading of the admission rules, and reproduced in the simulation.
- **Symptom.** The leader started a new term for a rebooted voter with an intact disk, once it had deleted the log up to that voter's last entry. That restarted the TTL of every lease.
- **Cause.** It could no longer look that entry up, and concluded that the voter had lost what it had acknowledged.
- **Fix.** An entry of the leader's own term needs no lookup. Only its index is compared.
- **Cost.** None.
- **Test.** `TestRebootedVoterBehindTheRetainedLogCausesNoElection`.
