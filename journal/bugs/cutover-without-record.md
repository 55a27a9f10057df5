# A killed cutover lost acknowledged writes

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A cutover was killed during its stop command. The fence was removed, clients wrote, the command's children stopped etcd, and `promote` lost 33,563 of 57,600 Puts. With `promote` beside a running cutover, both clusters accepted writes. The tester of the operator's tools got the same loss without a kill: one paused member of the target cost the cutover its session during the stop.

**Cause.** Nothing recorded that the stop had begun, and a failed cutover removed its fence without asking the target.

**Fix.** The target enters the phase *stopping* before the stop command, and starts no other session in it. A fence is removed only after the target has committed an abort: by `levee migrate abort`, or by the cutover once every process of its command has exited and the source still serves. An inherited pipe shows those exits. A process group was rejected, because it keeps `ssh` and `sudo` from the terminal. A fence request without an answer is reported as one that can still take effect.

**Cost.** A cutover that is killed during its stop blocks writes until an operator runs `promote` or `abort`. It needs format 5, and two more requests to the target in the write pause.

**Tests.** `TestInterruptedStopKeepsTheFenceUntilTheOperatorDecides`, `TestFollowerKeepsTheFenceOfACutoverThatIsCutOffFromTheTarget`, `TestPromotionDuringACutoverKeepsTheFence`, `TestCutoverLosesNoWriteAfterAFaultAtEachStep` and `TestUnansweredFenceRequestIsPendingUntilItsAlarmIsListed` in `follow`; `TestBackgroundProcessOfAFailedStopCommandKeepsTheFence` in `test/migration`.
