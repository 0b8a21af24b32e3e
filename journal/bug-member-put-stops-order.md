# A member's write stops its order while the order is being edited

**Found by** an independent tester, a model, with `admin_member_put_stops_order`. It breaks R9 and G27.

**How it showed.** On two shards in three regions, a program raised an order's budget back to back, about twice a second. A `PUT` that paused an existing member got 503 after 11 s, and another member made no bid for 10 s. A sheet with an `order` column also got 503 after 11 s, and stopped nobody. 996f03a2 answers both with 200 within 2 s, and loses no bid.

**Cause.** `Joinings.of` takes any order whose shares are not settled for one that a campaign is still joining. But every edit of an order outdates its shares. `awaitShares` then waits for a moment at which no edit is pending, and `Joining` embargoes the order in every shard meanwhile.

**Relatives.** [Edits hold up late wins](bug-edits-hold-up-late-wins.md), and [a joining pauses an order with no budget](bug-joining-pauses-unlimited-order.md).

**Suggested fix.** Wait only for a round that follows the write, whatever edits come later. Don't hold the order's embargo through that wait for a campaign that already had the order.

**State.** Fixed, with a unit test. The script passes.
