# An unreadable `origin` kept a node from starting beside a sound copy

**Found by** an independent tester, which was a model, with `ops_origin_bad_sector`.

**Cause.** Only a bad checksum led on to the copy, and a read error did not. That is the mistake of bug 67, made again in a file that was added while bug 67 was being fixed.

**Fix.** A read error counts as damage. A refused permission does not, since its own message is the useful one. **Test.** `OriginFileTest.aFileThatCannotBeReadCountsAsDamaged`, which failed first. **Cost.** None.
