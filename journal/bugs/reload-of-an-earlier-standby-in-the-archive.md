# A standby of release 0.4.0 sent its reload to the archive

**Found by** the operations tester.

**How it showed.** While a standby had a member of 0.4.0, `levee backup extract --revision 7` succeeded without three keys that the source had deleted at revisions 8 to 10.

**Cause.** A reload deletes the keys whose deletions the source has compacted, all at one revision. Only members of 0.5.0 keep such events from a watch, and the commands relied on that.

**Fix.** The watch of `levee backup` and `levee migrate` reads the member's follow status before it opens and after each response. It waits during a load, and ends as compacted if a load has passed its revision. The checks end once the cluster cannot follow, or all its members have 0.5.0.

**Cost.** One read for each watch stream, and one for each response of a standby that is not upgraded yet.

**Test.** `TestArchiveGetsNoEventOfAReloadFromAStandbyOfAnEarlierRelease` in `test/migration`.
