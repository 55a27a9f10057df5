# One large revision stopped a standby for good

**Found by** the migration tester. Release 0.4.0 has it.

**How it showed.** A small Txn rewrote three values of 1 MB with `ignore_value`, and `levee migrate` failed at every start. So it did with more users and roles than one request holds.

**Cause.** A revision's Puts, and the dump of all users, each had to fit one request.

**Fix.** From format 5, the command asks the target for its `--max-request-bytes`, and stages the excess in records that no client can read. One small request then applies the whole revision or dump. A new session or a promotion drops what is staged.

**Cost.** A staged value has no place in the log, so it stays in the index, whose compactions rewrite it. A single Put must still fit one request.

**Tests.** `TestStandbyCopiesARevisionAboveTheRequestLimit`, `TestStandbyCopiesRolesAboveTheRequestLimit` and `TestPromotionDropsTheStagedPartOfARevision` in `follow`.
