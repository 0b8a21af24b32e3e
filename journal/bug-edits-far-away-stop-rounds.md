# Across regions, one program's edits of an order keep its money from its members

**Found by** an independent tester, a model.

**The promise.** Free money moves to a shard that needs it in about a second, and a late win waits about as long for the other shards (`docs/orders.md`).

**How it showed.** `money_edits_far_away_stop_rounds.py` repeats it, with no fault. Three regions 70 to 150 ms apart had two shards. One program renamed a spent order about twice a second. After three raises, its member bid only after over 20 s, 8.5 s and 15.7 s. While another order was renamed, six raises took 0.8 to 1.2 s. In an earlier run, ten late wins took 10 s to be acknowledged beside one such program, and 1.7 s without it.

**Cause.** From the code, `ShareRound.byGroup` leaves out a group whose version differs between shards. An edit commits in the first shard and is then copied, so with commits across regions the versions differ for much of the time. A round needs them equal at the survey and after `Yield`, and for deferred wins after `Divide` too. One that fails after `Yield` stays open, and the node on duty tries again only at its sweep, up to 2 s later.

**Relatives.** This is what remains of [edits that hold up late wins](bug-edits-hold-up-late-wins.md), whose script has one ledger node and no delay. A failed round has already taken free money from the shards. Any edit will do, such as a top-up.

**Fix.** Each shard keeps the last version that lowered, added or removed a budget. A round needs every shard to have reached each other's such version, and no more. It already went by the least of the shards' budgets.
Comparing the budgets would miss one that was removed and added again, which the lagging shard has yet to see. Requiring equal such versions could stop rounds for good, since a shard may skip versions.

**Test.** `GroupTest.aRoundWaitsForACutToBeCopiedAndForNoOtherEdit`.

**Cost.** A number in a group's page and balance, at format 8. A stream of cuts still ends rounds.
