# A large deletion stopped the Puts of a tenant near its quota

**Found by** the tester of recorded histories. Release 0.4.0 has it.

**How it showed.** 3 million keys outside every tenant's prefix were deleted. A Put under a nearly full prefix took 5 s.

**Cause.** Such a Put waits for the meter, which generated every event of the deletion.

**Fix.** The meter skips a deletion that overlaps no prefix. It counts an overlapped prefix again, as soon as that takes no more steps than the events have taken.

**Cost.** Failed attempts to count a large prefix add up to twice the steps of the events.

**Test.** `TestMeterDoesNotReadAllEventsOfALargeDeletion` in `limits`.
