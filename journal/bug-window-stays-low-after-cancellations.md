# Incomplete writes kept the window low after the cancellations had ended

- **Found by** the clients tester, as a regression of [the window for canceled writes](bug-canceled-writes-delay-renewals.md).
- **Symptom.** In 128 MiB, with a round trip of 40 ms, 5 to 16% of 3,000 Puts per second of 3 and 20 kB were refused without end after one 2 s pause.
- **Cause.** The window rose only under the conditions that end a burst. The low window itself kept many writes incomplete, and each large write restarted the count of small ones.
- **Fix.** The window rises as soon as the cancellation score is zero. Until few writes are incomplete, they do not start a burst either, which would lower it again. From then on, they count for the limit of concurrent streams again.
- **Cost.** A real burst that begins before few writes are incomplete gets no lowered window, so some of its writes can be refused without their wait.
- **Test.** `TestIncompleteWritesDoNotKeepTheWindowLowAfterTheCancellationsEnd`.
- **Suspicion, from reading.** Such a mix of sizes can also keep the window low after a real burst, whose conditions are unchanged.
