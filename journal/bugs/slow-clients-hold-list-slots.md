# Slow clients delayed short lists and later pages

- **Found by** the comparison of the documents with their earlier versions. [The fair queue](../fair-queue.md) had dropped both promises.
- **Symptom.** In a simulation with 300 clients that read 0.5 MB/s, a short list or one later page took 4 to 11 s on an idle member.
- **Cause.** A short list kept a quarter of its slot while it waited for its client. Later pages queued for the slots of long lists, which keep theirs for four blocks.
- **Fix.** A short list releases its whole slot while the member has capacity. Pages have their own slots, which a later page overdraws instead of waiting.
  An overdraft of shared slots, as in the first design, would let one tenant's pages starve all other lists. So each tenant has its own, and every 1,024th overdraft admits a first page.
- **Cost.** In the simulation at full scale, 3,000 short lists that their clients limit read 0.89 bytes per byte sent instead of 0.37. The storm still takes 64 s, and its median controller 37 s instead of 35. 3,000 paginated lists are unchanged.
- **Limits.** Slow long lists still delay the start of other long lists. On a busy member, slow short lists still keep a quarter of a slot.
- **Tests.** `TestSlowClientsDelayNoShortListAndNoLaterPage`, `TestLaterPagesWaitForNoSlotAndDelayOnlyFirstPagesOfTheirTenant` and `TestOverdraftsWaitForNothingAndStarveNoWaiter`.
