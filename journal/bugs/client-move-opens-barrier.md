# A pause of 2 s opened the barriers of package client

**Found by** the connector tester.

**How it showed.** After a compaction, a follower was paused for 2 s. 3 to 13 of 24 calls of `recipes.Barrier.Wait` returned although the barrier was held. With clientv3 alone, none did.

**Cause.** The client ends a silent member's watch streams after 0.8 s. clientv3 resumes each idle watch at its old revision, which was compacted, and `recipes` takes that error for an event.

**Fix.** Each stream requests progress, and withholds the answers. Before an error that clientv3 resumes from, it passes the latest on to each watch that has had no later response.

**Rejected.** Passing every answer on gives programs empty responses that they never asked for. Passing the last one on as a broadcast would move a busy watch back, and repeat its events.

**Cost.** One request and response for each stream in 400 ms. On an idle connection they replace the health check. A compaction of revisions from after the last answer still ends the watch.

**Tests.** `TestIdleWatchOfClientv3SurvivesAMoveAfterACompaction`, `TestBrokenWatchStreamReportsTheProgressOfItsIdleWatches`.
