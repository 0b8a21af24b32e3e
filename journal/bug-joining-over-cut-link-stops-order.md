# With one broken link, a joining stops its order for ten seconds

**Found by** an independent tester, a model, in the record of a run under faults.

**The promise.** When a link breaks, bidding goes on wherever a broker reaches a majority. A joining pauses an order's members for about a second (`docs/orders.md`).

**How it showed.** `admin_joining_over_cut_link_stops_order.py` repeats it. Three ledger nodes had two shards. A follower lost its link to the leader, and still made other edits. A campaign with no spend then joined an order of $1 million there. The joining was stored, but got 503 after 10.3 s. The order's other member made no bid for 9.7 s, and for 9.5 s in a second run. With no cut, the joining got 200 in 0.4 s and the gap was 0.1 s. 996f03a2 gives the same slow 503, but its gap is 0.1 s.

**Cause.** From the code, `Joining.finish` calls `Joinings.awaitShares`, which first catches up in every shard. That read needs the leader, and waits 10 s. `Joining` keeps the order embargoed in every shard meanwhile, and that reaches the brokers.

**Relatives.** This replica does not learn that the campaign has joined, so each retry there should stop the order again. [A member's write](bug-member-put-stops-order.md) held the same embargo too long.

**Fix.** `Joinings.awaitShares` uses the read that a group's edit does. It waits through an election, but gives up once it has proved that only its own link is broken. The script's joining now gets 503 after 0.5 s, and the gap is 0.1 s.

**Test.** `GroupsTest.aJoiningWaitsForNoLostLeaderWhileItsOrderIsEmbargoed`, which failed first.

**Cost.** The joining is stored, and its caller must still repeat it at another node to have it confirmed.
