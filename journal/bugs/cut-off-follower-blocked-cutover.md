# A cutover waited for a command that was cut off

**Found by** the tester of the operator's tools. Release 0.4.0 has it.

**How it showed.** A cutover that reached both clusters neither started nor failed while a running `levee migrate` could not reach the source.

**Cause.** That command kept renewing its session, which the cutover took for progress.

**Fix.** A session is not renewed once its source has been silent for 5 s, unless it finishes a reload without the source or is in the phase *stopping*.

**Cost.** A command that takes over downloads a snapshot again if the other had not loaded it.

**Tests.** `TestCutoverReplacesAFollowerThatIsCutOffFromTheSource` in `follow`.
