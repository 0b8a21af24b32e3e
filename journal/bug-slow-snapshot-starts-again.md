# A follower could need one snapshot after another for ever

**Found by** earlier runs of the ledger at scale, whose fix is carried over here.

**How it showed.** When a snapshot had arrived, the log after it was gone, so the next was sent.

**Cause.** The leader trimmed its log after two newer snapshots, whoever was catching up.

**Fix.** `LogKeeper` puts the trim off while such a follower is heard.

**Test.** `LongCatchUpTest.theLogAfterASnapshotIsKeptWhileThatIsOnItsWay` counts two snapshots without the fix, and one with it. We did not repeat the runs at scale.

**Cost.** The leader's log can grow by the entries of 16 snapshots meanwhile.
