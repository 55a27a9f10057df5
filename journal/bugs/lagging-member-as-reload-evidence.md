# A lagging member counted as proof that etcd had not gone back

**Found by** the tester of the cutover's fixes.

**How it showed.** One of three members was paused while the target copied 20 Puts. A second was lost, and the third started from an old copy of its disk. After a compaction, the reload deleted the only copy of the 20 keys.

**Cause.** The reload accepted any one process that had run since the last comparison. Such a member vouches only for the entries that it had.

**Fix.** It requires a majority of the recorded voters, and of the current ones. It also finds them at their advertised URLs.

**Cost.** After a restart of half of the voters, a reload needs `--assume-source-had-revision`.

**What remains.** A leader that starts from an old disk and votes for a lagging member can undo entries whose commit no other member had learned. This is inferred, and was not reproduced. Requiring every voter would exclude it, but would end `levee migrate` at each reload beside one restarted or unreachable member. A recorded revision for each process is behind the target after every kill of the command.

**Test.** `TestReloadNeedsAMajorityOfEtcdThatKeptRunning`.

**Without the fix.** If one running member suffices, the test's case of two restarted members fails.
