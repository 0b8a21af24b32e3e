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

## Still open

- **That cost can be a gap in bidding.** An independent tester, a model, paused a bidder for 1 s as its broker froze (`lease_own_stall_delays_move`). The gap was about 0.5 s, where the last release had 0.2 s.
  We kept the fix, since the loop that it ends needs no fault and lasts. A shorter wait after a stall might close the gap, but could bring the loop back, and we have not tried it.
- **Permits after the kill are no better.** Each bidder now opens one lease, but 71 of them do that at once on six processors, and their threads stood still for up to 1.6 s, which is longer than a permit.
  A bidder with a processor to itself has about a second for those 35 ms. We did not measure one with ten times the campaigns. The cure is a lease that opens without a walk over every campaign.
- **A move back to a broker that is slow** still gives up leases whose permits run low, up to 235 in one run, until patience has grown. The bidders kept their old leases meanwhile.
- **The gaps of 0.3 to 0.5 s at full size.** Either cause above could make one, but those runs' events are lost.
- **The cut of 2.3 s.** We ran `bench --scenario failover` once with the fixes, at 11,000 requests a second, on six processors so overloaded that a tenth of the answers was late. The worst of five cuts took 0.72 s, and the worst gap 0.10 s.
  The original time included opening a connection across sites, which one machine does not have.
- **A restarted bidder without a permit for 100 s,** seen once after both brokers of its region had been frozen. We froze both for 2 to 40 s under 500 requests a second, and killed or stopped the bidder during or after the freeze, in eight ways.
  It was ready within 7.2 s every time, which includes its start.
- **One run before the fixes** was ready only after 79 s, and a minute later some bidder still lacked money for some campaign. We stopped it untraced. Leases that expire in such a start keep their money for a win window, which would explain it.
