# Followers waited for the silence of a leader that had stepped down

- **Found by** the simulation of overlapping faults, with seeds 22369 and 24805.
- **Symptom.** Writes resumed just over 3 s after the link faults of a throttled leader.
- **Cause.** The followers learned of a step-down only from the silence, and the leader's late heartbeats had raised their timeout for that to almost 1 s.
- **Fix.** The leader announces it in a report, and then counts as silent at once. A majority must still agree.
- **What failed.** A heartbeat that the report had overtaken reset the silence. And on an idle cluster both followers campaigned, because neither requested a measurement.
- **Cost.** One optional field in a report.
- **Tests.** `TestFollowersDoNotWaitForTheSilenceOfALeaderThatHasSteppedDown` and `TestWritesResumeInTimeAfterAThrottledLeaderStepsDown`.
