# The random case reported released memory as unaccounted

- **Found by** the [runs of one hour](memory-above-plan-on-saturated-cores.md), in which live memory seemed to exceed the ledger by up to 126 MiB of 512 MiB.
- **Symptom.** Round 1000033 of seed 18262243651182422655 reported 88 and 118 MiB in 2 of 8 replays, with three or four members and their clients on two cores.
- **Cause.** The benchmark, in the replay that was traced. Live memory dates from the last collection, and was compared with the ledger's samples from 2 s before that collection's end.
  The member answered no scrape for 6.8 s, in which the clients left. The 271 MiB that were live under load were thus compared with the 152 MiB accounted afterwards. A trace inside the member showed about 260 MiB accounted when that collection began.
  The heap profiles of other replays held mostly watch streams and their buffers, which are on the ledger.
- **Fix.** If no sample lies between the interval's start and the collection, the comparison includes the last earlier one. Eight further replays, with a first version that always included it, reported at most 49 MiB, against a limit of 67 MiB.
- **Cost.** After such a gap, the interval begins one sample earlier. Memory that outlasts its reservation still shows at the next collection.
- **Limit.** Rounds 20 of that seed, and 17 and 21 of 41085502, showed no excess in one replay each, so their cause is not confirmed. The round in 2 GiB was not replayed.
- **Test.** `TestMemoryReleasedBetweenTwoSamplesIsNotUnaccounted`.
