# Names and labels filled the ledger's heap

**Found by** an independent tester, which was a model, on real processes: `stress_labels_fill_the_heap`.

**How it showed.** A node with 2 GB exited at 151,250 campaigns with long labels, and no import had got 507.

**Cause.** A shard's 1 GiB counted only offers. Names and labels lie outside them, and took twice their size as strings.

**Fix.** They count, for campaigns and for groups, and a deletion drops them. The books do so from format 8 (`COUNTED_SIZES`), and the admin API refuses at once, so a fleet is protected before its upgrade. What does not grow is never refused.

`Naming` is one array, in the shortest of Latin-1, UTF-8 and UTF-16. Plain UTF-8 was the first idea. It would have made Chinese labels half as large again, and so could have kept a full ledger of the last release from opening.

**Tests.** `FullShardTest.namesAndLabelsCountToo` failed first. `CountedNamesTest` has both formats' rules, and `NamingTest` the encodings.

**Cost.** A shard that is near its limit and has many labels may now be past it. It opens, and takes no growth. Campaigns that were deleted under format 7 keep their labels, uncounted.
