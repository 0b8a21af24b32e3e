# A draining bidder sent its wins to a dead broker

**Found by** an independent tester, which was a model.

**How it showed.** With its first-choice broker down, a bidder spooled every win after it had returned its lease, and exited with them on its disk.

**Cause.** Notices followed the lease. With none, `Wallet.broker` named the first choice, connected or not.

**Fix.** `NoticeRoute` follows the lease only while one is in use. Otherwise it stays with the broker that gives receipts, and moves to the next connected one after a second of silence. Status, bid counts and definitions go to the last lease's broker. Claims leave a broker whose link is closed. Moving on silence during a lease too was rejected: in an election every bidder would move for nothing.

**Tests.** `DrainRouteTest`, with a closed link and with a silent one.

**Cost.** None.
