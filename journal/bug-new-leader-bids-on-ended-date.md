# A new leader bids on an ended date while the link ports are cut

**Found by** an independent tester, a model. It was [fixed later](bug-books-act-on-doubted-date.md). It is what remains of [the standing date](bug-cut-link-ports-stop-the-date.md), and b3ad4fd6 has it for as long as the cut lasts.

**Promise.** M29, L18: a win belongs to the day of its bid.

**How it showed.** Three ledger nodes lost each other's link ports. Six seconds later the leader was killed, and the others were frozen until 8 s after midnight.
All 18 bids of the next 1.8 s were charged to the day before, and then the bidding stopped. With all three frozen it was 28 bids in 2.8 s. Without the cut, none was.

**Cause,** by reading. The new leader had not been heard since the cut, so `ReplicaClock.showsOutage` is false for its first report, and that silences nobody.
The old leader still counts as heard for 3 s of ledger time. The two make a majority, whose lower count is the stale one, and `WallClock.hasFallenBehind` asks only while there is no majority.

**Wrong guess.** It needs no cut during the outage. With one, and a leader that had been heard, no bid was misdated.

**Script.** `ledger_new_leader_bids_on_ended_date`.
