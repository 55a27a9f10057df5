# A learner behind a slow follower never caught up

- **Found by** a storm on separate machines.
- **Symptom.** Four of 20 learners fell behind during the load, and then received only the rate of the writes. Their follower was short of CPU time.
- **Cause.** The leader required of a source only that it kept up itself.
- **Fix.** The leader assigns the next follower to a learner that is 10 election timeouts behind and has not gained. No message changes.
- **Cost.** A learner that is slow by itself changes its source every 10 election timeouts.
- **Test.** `TestRelay/learner_that_does_not_gain_gets_another_follower`. The storm was not repeated.
