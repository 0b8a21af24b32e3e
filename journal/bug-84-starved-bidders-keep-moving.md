# Starved bidders kept changing brokers, and one moved to a lease without money

**Found by** our own `bench-fleet --regions 1 --bidders 150`: 9.3% of the 15 s after a broker died had no permit, and once 50%. The independent testers, which were models, listed it from our records.

**How we looked.** We ran that on six processors of a busy machine, with counters at both ends four times a second, and restarted the broker 12 s after killing it.

**The wrong guess.** We expected the surviving broker to be the limit, as each bidder that moves sends it 4,000 reports outside any ration. In the three runs that we checked, its turns took 0.24 s at most, and it gave no permit under 0.96 s.
The bidders were the limit. Opening a lease on 40,000 campaigns took each 12 to 35 ms of processor time, ten of them share a thread in this benchmark, and those threads stood still for up to 3.9 s.

## A bidder blamed its broker for its own stalls

**Cause.** After a stall, a wallet's tick can come before it reads the replies that have been waiting. It saw an unanswered renewal and a low permit, and opened another lease, which is the costliest thing that its thread does.
That stall made it give up the new lease as silent. Patience seldom grew, since each bidder opened a lease only every few seconds. One run never left this loop, and had no permit for 74% of its bids before any fault.

**Fix.** `OwnStalls` notes the time by which ticks were over 150 ms apart. That time counts neither as a broker's silence nor against its permit. A permit itself ends as before. Each gap still counts for 150 ms, so a bidder that keeps stalling does leave a broker that is in trouble.

| | Before, each run | After, each run |
|---|---|---|
| Leases a bidder until all had money | 1.9, 2.9, 3.5, 2.3 | 1.12, 1.05 |
| Leases for the 71 bidders whose broker died | 71, 79, 96, 79 | 71, 71 |
| No permit after the kill, % | 0.08 (of 15 s), 2.3, 24, 3.6 | 12, 7.9 |
| No permit in the 22 s after the restart, % | Not run, 40, 11, 5.2 | 0.12, 0.48 |

The machine's other load varied from run to run. The last two runs before already had the fix below.

**Tests.** `LeasingTest.aBidderDoesNotBlameItsBrokerForItsOwnStalls` and `aBidderKeepsANewLeaseThatTookItLongToOpen` failed first. `aBidderThatKeepsStallingStillLeavesABrokerInTrouble` guards the other side.

**Cost.** A bidder that stalls just as its broker falls silent notices up to 0.3 s later. A link that closes is noticed at once, as before.

## A move back did not wait for the money

**Cause.** A bidder moved to a new lease after 3 s, filled or not. That limit is for a broker that is shutting down, but it also applied to a bidder that was only going back to its own broker.
If that one could fetch no money, as in an election, the bidder gave up a full lease for an empty one. We found this by reading, and showed it only on virtual time.

**Fix.** The limit holds only while the old broker is leaving.

**Test.** `LeasingTest.aBidderKeepsItsMoneyWhileAnElectionHoldsUpItsMoveBack` failed first, 3 s into the election.

**Cost.** The bidder holds two leases for as long as the filling takes.

## That cost was a gap in bidding

**Found by** an independent tester, a model, which paused a bidder for 1 s as its broker froze (`lease_own_stall_delays_move`). The gap was 0.5 s, where the last release had 0.2 s.

**Cause.** The bidder woke with 0.1 s of its permit, and gave its broker 0.3 s to answer. A lease from another region takes two more round trips.

**Fix.** A stall excuses a low permit only until a reply is overdue: two ticks without a stall, and half as long again as this lease's replies usually take. That time includes the thread's own delays, so a starved bidder waits longer.
Asking another broker is cheap and opening its lease is not, so a bidder now ignores the offer if its own broker has answered meanwhile. And with under 0.3 s of permit it asks the others 20 ms apart, not 80, for one round.

| Tried | Gaps in five rounds, s |
|---|---|
| Before | 0.48 to 0.52 |
| Overdue after 30 ms and twice the usual time | 0.08 to 0.28 |
| The shorter wait, and needless offers ignored | 0 to 0.28 |
| And the quick round | 0.08 to 0.20 |

We first took the rest of the gap for a wait for money. A trace showed two trips to the furthest region, which was first in that bidder's order. Counting the tick that ends a stall brought the blame back, and the earlier test caught it.

**Tests.** `LeasingTest.aBidderThatWakesToAFrozenBrokerSoonAsksAnother` failed first. Three tests beside it guard against needless leases, and `BrokerSearchTest` has the quick round.

**Cost.** A broker may keep an empty lease for 10 s. A bidder that took the nearest broker may move once more, to one that it prefers. We did not repeat the run with 150 bidders.

## A draining broker with slow peers

**Cause.** A bidder gives up a new lease whose permit runs low, since its broker seems to have lost the ledger. But a first permit has aged by two replies when the second comes. With replies of 0.4 s the bidder gave up one lease after another, until its own broker's 4 s were over.

**Fix.** The rule allows for the time by which that lease's replies are slower than a trip to another region. A broker that is silent for 1 s is given up as before.

**Test.** `LeasingTest.aDrainingBrokerWhosePeerIsSlowLeavesNoGap` failed first, at 0.4 and 0.6 s. We showed this only on virtual time.

## Still open

- **Permits after the kill are no better.** Each bidder now opens one lease, but 71 of them do that at once on six processors, and their threads stood still for up to 1.6 s, which is longer than a permit.
  A bidder with a processor to itself has about a second for those 35 ms. We did not measure one with ten times the campaigns. The cure is a lease that opens without a walk over every campaign.
  `LeasingTest.aStarvedBidderStillLosesItsPermitWhileItOpensALease` is expected to fail.
- **A move back to a broker that is slow** still gives up leases whose permits run low, up to 235 in one run, until patience has grown. The bidders kept their old leases meanwhile.
- **The gaps of 0.3 to 0.5 s at full size.** Either cause above could make one, but those runs' events are lost.
- **The cut of 2.3 s.** We ran `bench --scenario failover` once with the fixes, at 11,000 requests a second, on six processors so overloaded that a tenth of the answers was late. The worst of five cuts took 0.72 s, and the worst gap 0.10 s.
  The original time included opening a connection across sites, which one machine does not have.
- **A restarted bidder without a permit for 100 s,** seen once after both brokers of its region had been frozen. We froze both for 2 to 40 s under 500 requests a second, and killed or stopped the bidder during or after the freeze, in eight ways.
  It was ready within 7.2 s every time, which includes its start.
- **One run before the fixes** was ready only after 79 s, and a minute later some bidder still lacked money for some campaign. We stopped it untraced. Leases that expire in such a start keep their money for a win window, which would explain it.
