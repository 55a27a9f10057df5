# `member add` stored a peer URL that no member could parse

**Found by** the tester of flags and external contracts.

**Cause.** `http://[::1%25lo]:2380` was stored with its zone unescaped.

**Fix.** A peer URL with an IPv6 zone is refused, as `levee serve` already did.

**Test.** The invalid URLs in `internal/replication/consensus/membership/change_test.go`.
