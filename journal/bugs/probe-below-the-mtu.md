# The health probe missed a path that loses only packets above 9 KiB

- **Found by** reading the limits of the health score.
- **Symptom.** Three members had an MTU of 60,000, and the leader's bridge port one of 20,000. With release 0.4.0, no large Put succeeded in 30 s.
- **Cause.** The probe had a fixed size, and arrived although entries did not.
- **Fix.** It is padded to the largest MTU of the member's interfaces, without the loopback, which is read at each connection. Large Puts now resume after about 2 s.
- **Rejected.** Limiting the segment size of peer connections, which would slow every network with a large MTU.
- **Cost.** On such a network, a measurement sends up to 330 kB/s to each voter instead of 46.
- **Tests.** `TestLeaderLeavesAPathThatLosesOnlyPacketsAboveAJumboFrame` and `TestMaxPacketSizeIsThatOfTheRunningExternalInterfaces`.
