# Overload leaked memory of `write_streams`

**Found by** the HTTP/2 tester.

**Symptom.** After an overload, up to 2.9 MB of the pool stayed in use, and `small_call_streams` was negative by as much.

**Cause.** While one goroutine preempted calls for a queued write, another started that write from `small_call_streams`. The preempted bytes then moved into a reservation of the wrong pool.

**Fix.** The pool is checked again under the connection's mutex. It costs nothing.

**Test.** `TestPreemptionMovesNoMemoryBetweenPools`.
