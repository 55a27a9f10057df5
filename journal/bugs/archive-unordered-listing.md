# Retention deleted new snapshots, and a start deleted other programs' objects

**Found by** the tester of library contracts.

**How it showed.** With a bucket that lists in no order, as S3's directory buckets do, 1 of 25 snapshots remained under `--retention 72h`. By reading, each start also deleted everything under `incomplete/`.

**Cause.** `ListObjects` promised an order and returned the server's. The cleanup checked no name.

**Fix.** The listing is sorted, and the cleanup deletes only the temporary names of a head, a segment or a snapshot. Neither has a measurable cost.

**Tests.** `TestListingOfAnUnorderedBucketIsSorted`, `TestStartDeletesOnlyItsOwnIncompleteObjects`.
