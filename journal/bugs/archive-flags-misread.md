# `--revision` was read as octal, and a near miss of `--archive` as a directory

**Found by** the tester of library contracts.

**How it showed.** `--revision 0000000000000000025`, copied from a snapshot's name, restored revision 21. `s3:/backups/levee`, `$(ARCHIVE)` and a location with a line feed stored the archive where nobody would look.

**Cause.** pflag parses integers in base 0. Everything without `://` was a directory.

**Fix.** Revisions and tenant limits are decimal. `levee backup` refuses such locations, and honors `$AWS_ENDPOINT_URL_S3`.

**Rejected.** Trimming the location would silently start a second archive beside an existing one. `extract` and `verify` accept every location, so that one can still be read.

**Cost.** Those flags no longer take hexadecimal numbers.

**Tests.** `TestPaddedNumberIsDecimal`, `TestNearMissOfALocationIsRefused`.
