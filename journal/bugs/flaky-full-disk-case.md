# The overload case `full-disk` failed now and then

- **Found by** a run of the whole test suite.
- **Symptom.** `TestEveryCase/large-range_and_others` ended with `database space exceeded` for two minutes. Its log also had `load: too many requests`, which was first taken for the cause; that line is [another bug](large-txn-refused.md), and the loader retries it.
- **Cause.** The test was wrong. It disarmed the alarm before the deletion of its filler had been compacted. The data was then just below the quota, and the traffic's compactions freed about as much as it wrote. In the failed run, writes were refused for 2.8 s, worked for the one second that the test checks, and were refused again, with nobody left to disarm the alarm.
- **Fix.** The case follows the documented order: it disarms only after the deletion is compacted. Its load, limits and final checks are unchanged.
- **Cost.** None.
- **Test.** `TestEveryCase`. The diagnosis comes from the failed run's log.
