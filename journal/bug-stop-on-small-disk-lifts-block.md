# A stop on a nearly full disk dropped pixels and marked no audience

An independent tester, which was a model, gave a bidder a disk of 60 MiB, killed its broker, called a pixel 20 times and stopped the bidder with SIGTERM. After the restart all 20 users got bids from the campaign that blocks them, and the audience had no warning (`stop_on_small_disk_lifts_block`).

**Cause.** A disk's last 64 MiB are left to wins, so the additions were only in memory. The stop logged that they were lost, but wrote no word of their audience, though that word may use those 64 MiB.

**The first fix** had a stop count what waited unsynced as lost, and write that word. A kill in the same state still marked nothing (`kill_on_small_disk_lifts_block`).

| Option | Verdict |
|---|---|
| Mark an audience as soon as an addition waits unwritten | It would stop its blocking campaigns after each such outage that lost nothing |
| Let additions use part of the last 64 MiB | It only moves the limit, and takes the wins' room |
| Find the endangered audiences by reading the unsynced records | Up to 16 MiB would be decoded for each failed write |
| **Write the word at once, don't forward it, and delete it when the additions are safe** | Chosen. The next process can't tell it from the word of a real loss, so a stop needs no code of its own, and there is no new kind of file |

**Fix.** Each kept file knows the audiences of its unsynced records. After each write `LossWarnings` keeps a word on disk for those, for the audiences whose additions found no room and are still on their way, and for those whose real word is not yet written. That last gap was up to a second long. A file goes only whole, so a smaller set is written to a new file before the old one is deleted.

**Tests.** `KeptNoticesTest`'s three on kills and its one on a stop, and both scripts.

**Cost.** On a sound disk, one insertion into a small set for each addition. On a nearly full one, up to ten small synced files a second. A kill there may also mark an audience whose additions had arrived, if they shared a 64 KiB file with one that had not.

**What is left.** A disk that takes no write at all keeps no word. Nor does a kill within the 2 ms before a write.
