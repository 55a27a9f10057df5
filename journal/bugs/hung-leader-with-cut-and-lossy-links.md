# A hung leader with a cut and a lossy link stays beside a faulty follower

- **Found by** the tester of the fixes for lost entries beside disk faults.
- **Symptom.** Of five voters, three were healthy and connected, but none of 67 writes succeeded in 70 s.
- **Cause.** The rule for a stalled log counts the voter behind the lossy link, and those for cut links the other one. None counts both.
- **Open in 0.3.0.** No fix was attempted.
- **Test.** `TestHungLeaderBesideACutLinkALossyLinkAndAHungFollower`.
- **Closed** by [the health score](../leadership-score.md), which replaced these rules. The tests pass.
