# Fixes that were built, and taken out again

Commit 3da98a85 has fixes for all but one of the 19 bugs that three testers, which were models, found in b3ad4fd6. It also has fixes for J4 to J6, J15, part of J2, replaced price keys, the four failing seeds, the false date at a restore, and several faults of caps. Its journal has each one's cause, test and cost.
The next commit took nearly all of them out, since the whole test suite had not passed on them. Revert that commit to go on, and mend these first.

| What fails there | What is known |
|---|---|
| `RollingRestartTest.toTheNextVersion` | A broker's links close with "11 is out of range", which is the length of the test's added field. Several new fields are written only when they are set, so a reader takes the next version's field for one. Which one it was is untraced. |
| `ReleasedDataTest`, with b3ad4fd6's folders | No replica hears its peers under new ports. The guess is that Ratis adds the stored addresses first, and `Roster.follow` keeps a member's. The folders also have no snapshot. |
| `RemovedRulesTest` | `return !restores.isEmpty()` now stands twice in `Epochs`. No seed catches the mutant of the paced price, probably since 4882b7f4. |
| `ConsolePagesTest` | The form names the version in every edit of an ad. It should do so only for a verdict. |
| The linter | `followRemovals` stands between `Replica.watchRaft` and its comment. |

Only 2002d338 had a whole run, so later commits may fail more. Testers of the fixes, also models, left these:

- 4882b7f4 lowers the price of a flight that wins nothing (`daily_losing_flight_price_falls`).
- Its new fields share format 8 with b3ad4fd6, whose brokers drop the link at a win for two ids (`users_second_id_stalls_older_broker`). Its new rules may part such replicas too.
- The fix of J2 lets a stream of edits keep out a raise and, by reading, a narrowing of targeting. That breaks a promise, and two tests were eased for it.
- The fix of J5 returns lost bids' money up to 6 s later than promised.
- `ledger restore` advises `confirm-time --back` whatever the clocks show. Following that billed $10 on a budget of $5.
- An order's budget may still open twice after a lost move, and a leaked signing key opens the price keys.
- No tester ran the changes to edits, snapshots and forwarding on real processes.

**What went wrong.** Eight authors changed formats at once on an overloaded machine, and none ran the rolling upgrade or finished the mutants. Run those two after each change of a format.
