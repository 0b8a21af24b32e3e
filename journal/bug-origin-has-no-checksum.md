# One bad bit in `origin` made a healthy node call itself foreign

**Found by** an independent tester, which was a model. The [fix that added the file](bug-02-restore-on-one-node.md) caused it.

**How it showed.** The node exited at every start, said that its peers came from another founding, and advised emptying a sound disk. A missing file did the same.

**Cause.** The file had no checksum, so a damaged mark read as another history.

**Fix.** The origin is kept in two files, each with a CRC32C. A start reads the first sound one and writes both. With no sound one, the node names the damage and does not start.
A checksum alone would have given the right message but no repair. Taking the origin from the peers is unsafe, as the disk could be from before a restore, which is what the file is there to tell.

**Tests.** `OriginFileTest` flips a bit in each byte, cuts, zeroes and deletes either file. The tester's script is `ops_origin_has_no_checksum`.

**Cost.** One more small file, and two more syncs at a start. A folder that loses both files still passes for an earlier release's, and stops as foreign.
