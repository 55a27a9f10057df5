# On a slow link, List moved between members and never completed a chunk

- **Found by** the second clients tester.
- **Symptom.** At 500 kbit/s, a list of 1.5 MB had no key after 120 s and 14 to 18 attempts.
- **Cause.** Progress was counted in whole chunks, and the probe waited behind the chunk, so a member that was sending counted as unresponsive.
- **Fix.** After an attempt without a chunk, the next member gets four times as long.
- **Rejected.** Counting the bytes of the connection needs a dialer, which the caller may have set.
- **Cost.** Such a list loses its first attempts.
- **Test.** `TestListCompletesIfEveryLinkIsSlow`.
