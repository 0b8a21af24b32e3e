# A node that died with one exchange's stop halted all bidding

**Found by** an independent tester, which was a model. b6e10370 has it too.

**How it showed.** A follower was killed 0.1 s after it had taken a stop for one exchange. No region bid for any other exchange for 4.8 s, though the leader confirmed the repeat in 0.6 s.

**Cause.** The hold of a stop names no exchange or region, so the replicas shrink every permit while it stands. Only the node that made it can settle it, and so it stays for 6 s.

**Fix.** A hold says which regions and exchanges it is about. For 0.8 s it keeps permits from growing, as a campaign's does. After that votes name those stops and give full permits, and the broker adds them to the stops in its replies, so bidders need nothing new.
This also covers a narrow stop that waits for an election.

All three new fields are last in their messages, and each absence falls back to the short permit. An older replica takes a hold to be about everything, and so does a new one with an older node's hold.
An older broker would pass over the stops in a vote and bid on, so its query has to say that it takes them.

**A relative.** A bulk edit's hold is made after its commit, but went out twice: unsettled, and then settled. A node that died between the two stopped everything for 6 s. It now goes out settled.

**Left.** A bulk edit's hold names no campaigns. If the leader is lost after the commit and before a broker has it, that broker's permits run out until the election ends. `QuorumTest.aBrokerThatLacksABulkEditKeepsItsPermitInALongElection` shows it, and is expected to fail. The permit outlasts a usual election. A fix needs holds that list their campaigns, which we did not try.
An edit of an id that its node does not know holds all newer campaigns, as the guarantees say. The simulator turns only the fleet's switch, so it does not run the new rule.

**Tests.** `LeasingTest.stopsWhoseNodeHasDiedStopOnlyTheirRegionAndExchange`, `QuorumTest.aNarrowStopIsNamedUntilTheBrokerHasIt` and `aNodeThatDiesAsItSpreadsABulkEditsHoldStopsNoBrokerThatHasTheEdit` failed first.
`HoldPlanTest`, `WireTest` and `QuorumTest.aBrokerThatWouldPassOverANarrowStopLosesItsPermit` guard the safe side. The gap in `lost_stop_halts_fleet` is now 0.03 s.

**Cost.** A byte in each query and four in each vote and hold.
