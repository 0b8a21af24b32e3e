# Edits of an order keep its late wins off the record

**Found by** an independent tester, a model, with `money_edits_hold_up_late_wins`. The manual promises such a win an answer in about a second while every shard has a majority.

**How it showed.** On two shards, ten late wins came for an order that could pay for one, while three programs kept renaming it. None was acknowledged in 15 s, during 1,139 edits. In a like run, all 80 such wins were on record once after the edits had ended and the ledger had been restored.

**Cause.** `GroupBook.set` outdates the shares at every edit, even of a name. A deferred win needs `Yield`, `Divide` and `Conclude` with no edit between them.

**Relatives.** [A member's write stops its order](bug-member-put-stops-order.md).

**Suggested fix.** Let only an edit that lowers a budget, or changes its zone, end a round.

**State.** Fixed, with a unit test. The script passes.
