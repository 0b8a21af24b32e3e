# One disk error left a bidder unready for good

**Found by** an independent tester, which was a model.

**How it showed.** After a full disk in one outage, every bidder failed `/readyz/notices` in the next, and HAProxy dropped 20 of 20 wins.

**Cause.** Only a successful append cleared the flag. Once the ledger had taken the refused wins from memory none was tried, and the failing check kept new ones away.

**Fix.** A second after a refused append, `ThreadedSpool` writes and syncs 64 KB, and repeats that until it works. A real append cancels the probe, so a disk with room for the probe but not for the wins does not flap.

**Tests.** `NoticeCommitterTest.aDiskThatIsSoundAgainSaysSoWithoutAnotherWin`.

**Cost.** One write a second while the disk fails.

## HAProxy had no last resort

With every disk really full, HAProxy still answered 503 itself, though a bidder would have kept the win in memory. It also picked a backend once, so a notice whose ready bidders had just died never went on to one that could spool it.

**Fix.** Four groups of bidders form a chain: each one's backup server is the next group, over a socket inside HAProxy. The last checks only that the bid port takes connections.
We first gave it `/healthz`, but a last resort should not depend on a timely answer.

**Test.** `HastySendersTest.haproxyGivesAWinToTheLastBidderThoughItIsUnready`. Both cases failed with the old file.

**Cost.** Up to three more hops inside HAProxy during an outage, and 500 ms in each group whose last bidder has just died. If every bidder is frozen, a notice now waits where it got a prompt 503.
