# A replica that had missed a raise took a cut for a raise

State: Fixed.

**Found by** a model that was fixing [slow price cuts](bug-slow-replicas-delay-price-cut.md), by reading. Nobody has shown it on real processes.

**Cause.** An edit that cuts nothing may wait for a late embargo, and its node judged that by its own books. With $10 there and $900 at the leader, a patch to $200 was confirmed, though bids could go on for over 2 s.

**Fix.** If the embargo really is late, the node sends the write on condition that what it sets is unchanged. The books already had such conditions, so it works at every format. A stale write is planned again from the leader's answer, and refused if it is then a cut.
A group's copy for another shard counts as a cut if that shard's replica has missed a version.

**Tests.** Three in `OrderedEditsTest`. The one that was expected to fail now applies the command that a late embargo sends. No test covers the choice between the two commands, and the simulator's admin calls do not make it.

**Cost.** While a majority takes over 0.34 s to answer, a raise at a lagging node takes a second commit. A whole campaign, or a group's copy, gets 503 if the node still lags then.
