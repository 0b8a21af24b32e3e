# A region passed over a funded campaign after a broker restarted

**Found by** `MixedFaultsTest`: once on seed 19357 before this round (317 ms), once in our own CI run (292 ms), and then in the CI run that refused a whole delivery (274 ms). The limit is 250 ms.

**The wrong guess.** We put the second failure down to a machine at a load of 150, and did not open its record. Two later CI runs passed, which seemed to agree. But the check counts only prompt answers,
so load alone can't make a gap. A failure that names a campaign and a time deserves ten minutes with the record.

**How it showed.** In the record, only the busy campaign was missing, for 460 ms, while others bid. It was 3 s after a killed broker had come back, and a shorter gap followed 1.5 s later.
So the bidder had moved back to that broker and was living on a second's money at a time, where it should have had 8,192 standing bids.

Our next guess was that the broker says "filled" too early, since it only estimates which renewal brings the last standing money. We traced every change of lease and restarted brokers five times on busy processors: every new lease was full.
What the failures had, and that run lacked, was an election just before the restart.

**Cause.** A listing gives the standing bids of the whole fleet, and each holder divides them by the number of bidders that replies name. A new leader names none until it has heard every broker with a live lease,
and a dead broker's lease lives for 10 s. Running brokers keep the last number, but a restarted one has none, and takes the standing to be one bid.
Its bidder does remember, and leaves its 8,192 standing bids out of its reports, because the broker is meant to add them. So nobody asked for that money.

With the leader's region cut off for 2.5 s and half the brokers killed, every move back in five rounds brought 10 to 34 bids, and three gaps passed the limit (the worst 429 ms).

**Fix.** Each renewal repeats the number that its sender last heard. A broker that has none takes its bidder's, and a leader that has not counted passes on its brokers'.
The pacer still changes no listing before it has heard every broker.

**Not chosen.** Counting only the brokers that have been heard would resize every campaign at every bidder in the middle of a failover, on a number that may be far too small.

**Tests.** `LeasingTest.aRestartedBrokerLendsStandingMoneyUnderALeaderThatHasNotCountedTheFleet` and `StandingBidsTest.aNewLeaderPassesOnTheLastCountWhileADeadBrokerHoldsUpItsOwn`. Both failed first.

**Cost.** One or two bytes in each renewal, which the log stores from format 6.

**Afterwards.** The run that had failed showed no gap at all, nor did four runs of `MixedFaultsTest` on three seeds, nor seed 19357 with the 300 s window.

Bug 84's other parts are in [bug-84-starved-bidders-keep-moving](bug-84-starved-bidders-keep-moving.md).
