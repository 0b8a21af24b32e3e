# Bug 17: a rush just after midnight took 10% of the new day

**Found by** an independent tester, which was a model, with `money_midnight_rush`.

**How it showed.** A $100 campaign with few matches was charged $10.14 in the first 2 s of its new day.

**Cause.** The lead includes 6 s of the plan, and in a day's last minute the plan is to spend all that is left. Standing bids grew to a fifth of the budget, and midnight recalls nothing.

**Fix.** For a campaign that goes on tomorrow, the standing bids never use a lead above tomorrow's first. In the last 30 s the same holds for all leased money, and a surplus is recalled.

Our first thought was the note's, to cap only in the last minute. But an idle campaign gets a look only every five minutes, and five minutes before midnight its standing bids are already 4.6%. So that cap is always on.

**The same mistake elsewhere.** Money stands ready for a plan that has gone after an edit too: from `asap` to `even`, a deep cut above what is held, or a later end. Such a campaign waited up to 30 s for its look, and now gets one within half a second.
That alone left the rush after a later end at 2.8%, since leased money counts as planned, and the new plan started from there. A new plan no longer counts it: 1.1%.

A day that a move west had stretched kept its old schedule, with no time left (half of bug 82). The cached throttle now knows the day's end.

**Tests.** `PacingTest.whatIsLeasedAtMidnightFitsTheNewDay`, `whatIsLeasedAfterAnEditFitsTheNewPlan` and `aDayThatAMoveWestStretchedIsPacedToItsEnd`. On virtual time the rushes took 2.7% and 2.8% before, and the stretched day paused for 279 s of 300.
The simulated rush is gentler than the real one, since it spreads over 12 bidders whose reports soon bring a recall. The script now gives $0.57.

**Cost.** A campaign that finds its first matches a minute before midnight spent 100% of its budget, and now spends 69%. After any edit, the leader passes over all campaigns' versions, at most twice a second.
