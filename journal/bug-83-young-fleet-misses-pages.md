# Bug 83: a young fleet kept one bid ready

**Found by** an independent tester, which was a model, with `money_young_fleet_misses_pages`.

**How it showed.** In a fleet's first seconds, a campaign of $1 M got 3 bids of a page of 20.

**Cause.** A broker repeats its request for a lease until it has an answer. A ledger that has just started is slow, so it opens several, and the broker uses one.
The pacer counts the fleet only once it has heard from every lease, so it waited for the unused ones to expire. Until then no campaign got standing bids.

**Fix.** A lease that was never renewed has no bidders, and does not hold up the count.

**Wrong guess.** We first blamed the second for which the count must settle. Watching `leased` showed one bid at each bidder for over 7 s.

**Tests.** `StandingBidsTest.aLeaseThatWasOpenedTwiceDoesNotHoldUpTheCount`, which failed first. Two tests there used a lease that was never renewed as a silent broker's, and now renew it once.

**Cost.** None. The count still takes a second to settle.
