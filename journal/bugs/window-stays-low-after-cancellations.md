# Incomplete writes kept the window low after the cancellations had ended

- **Found by** the clients tester, as a regression of [the window for canceled writes](canceled-writes-delay-renewals.md).
- **Symptom.** In 128 MiB, with a round trip of 40 ms, 5 to 16% of 3,000 Puts per second of 3 and 20 kB were refused without end after one 2 s pause.
- **Cause.** The window rose only under the conditions that end a burst. The low window itself kept many writes incomplete, and each large write restarted the count of small ones.
- **Failed attempt** (234549f, undone). The window rises as soon as the cancellation score is zero. Until few writes are incomplete, they do not start a burst either, which would lower it again. From then on, they count for the limit of concurrent streams again.
  With 150 steady writers of 200 kB in 128 MiB, the tester of that change found that few writes were never incomplete again, so 80% of the Puts were refused without end, in 4 of 4 runs. That is worse than this bug.
- **Open.** It has shown in budgets up to 512 MiB. A new connection starts with the full window.
- **Test.** `TestIncompleteWritesDoNotKeepTheWindowLowAfterTheCancellationsEnd`, which is expected to fail.
- **Suspicion, from reading.** Such a mix of sizes can also keep the window low after a real burst, whose conditions are unchanged.
- **Later.** Release 0.4.0 [replaced these window rules and their tests](../lease-renewal-delays.md).
