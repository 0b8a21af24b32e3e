# Power loss

Until now the fault runs only killed processes, which keeps the page cache. This check took away what was not synced.

**How.** A preloaded library copied each file, and each folder's names, at each sync, and made syncs take up to 20 ms, or now and then 200 ms. Three or five ledger nodes were killed at once under wins and edits, with a snapshot every few seconds.
Each one's folder was then put back in one of three ways: only synced names and bytes; every name, with synced bytes; or every name, with a random half of the unsynced pages.
The cuts came after reset connections, after `kill -9` and a restart, after a leader was cut off, and while a node on an empty disk took a snapshot.

**Result.** With the [fixes to acknowledgements](bug-01-unsynced-acknowledgements.md), 15 cuts lost none of 6,658 wins and 412 edits on any replica. The books matched the exchange's, and no shard was set aside as damaged.
As a check of the check, a build that syncs no names of log files lost 93 of 133 wins at the first cut.
Reading Ratis's source found more than the cuts did, since its windows are a few milliseconds wide.

**Not covered.** Bidders' spools, a cut during `ledger init` or `restore`, files of the win log that roll over, and a file system that keeps some of a folder's unsynced changes and not earlier ones.
A cut within the install of a snapshot can leave a log that does not meet it. That replica is then rebuilt from its peers, and counts as one of the two empty disks that the gate allows.
