# A stop on a nearly full disk dropped pixels and marked no audience

An independent tester, which was a model, gave a bidder a disk of 60 MiB, killed its broker, called a pixel 20 times and stopped the bidder with SIGTERM. After the restart all 20 users got bids from the campaign that blocks them, and the audience had no warning (`stop_on_small_disk_lifts_block`).

**Cause.** A disk's last 64 MiB are left to wins, so the additions were only in memory. The stop logged that they were lost, but wrote no word of their audience, though that word may use those 64 MiB.

**Fix.** If the last write fails, the bidder counts what waits unsynced as lost, and writes that word. It costs one more write at such a stop. The test is `KeptNoticesTest.aStopMarksTheAudiencesOfTheAdditionsThatItCannotSave`.

**What is left.** A kill in the same state still marks nothing (`kill_on_small_disk_lifts_block`). Marking an audience as soon as an addition waits unwritten would mend that, but would stop its blocking campaigns after each such outage that lost nothing. A note that is deleted once the additions are forwarded would do neither, and was not built.
