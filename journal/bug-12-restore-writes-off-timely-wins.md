# After a restore, timely wins were written off with the budget unspent

**Found** by an independent tester, a model. A broker was restarted after the backup, and bid $40 of $50 under its new lease. After the restore all 400 wins were flagged late, and $5.60 was written off.

**Cause.** A win is paid from its own account, and the backup had none for the newer lease. So it was paid as a late one, from free money, while the backup's dead leases held the rest.

**Fix.** Nothing is granted during [the wait](bug-10-restore-forgets-open-bids.md), so holds protect nothing then. A restore releases all that is held or kept, and a win of an earlier epoch is paid from free money and recorded as in its window.
Its corrections are paid in the same way, and a final loss is remembered without an account.

Letting such a win draw on the dead leases' accounts, as the tester proposed, would have needed a rule for which account, period and day gives up what. Releasing them needs none.

The first version forgot that holds also outlast a cut. With nothing held, a budget that was lowered below its open bids, as the manual invites, wrote their wins off.
So the wait remembers the limits from before a cut, and charges its bids up to those.

**Tests.** `OpenBidsAtRestoreTest.whatTheBackupHeldOrKeptPaysForLaterBids` and the cases on corrections. `RESTORES` fails a timely win that is booked as late. `ops_restore_writes_off_timely_wins` passes.

**Cost.** `held` shows zero during the wait.

## What the fix broke

A second tester, also a model, found that remembering the limits from before a cut could charge $40 on a $20 budget (`ops_restore_charges_above_cut`). The cut was one that the restore had lost, and the operator made it again.
Bids from after it were then charged up to the backup's budget, late ones too. The books can't tell such a cut from a new one, nor a lost bid's age, so one of two promises must give way: timely wins are charged, or a budget holds.
We kept the budget. Only bids that the backup's own permits cover, which are certainly older than any lost cut, may pass it. `thoseThatMayHaveFollowedALostCutAreNotChargedAboveIt` failed first.

The same tester showed that the manual could not be followed (`ops_restore_raise_comes_too_late`): bidders forwarded their spools before a lost raise could be made again. It now starts them last.

## A raise that follows the wins

The right books charge them: they were timely, and within the budget that they were bid under. But until the raise is made again, a charge would pass the only budget that the books know.
So they are still written off at first, and `OwedWins` keeps their notices until their day is final. An edit that makes room charges them in its own entry, before any money can be granted, each with a correction line whose cost is zero.
It works for the total budget too, and for a cut that is taken back. Wins that are known to be late are not kept.

Answering 503 until the raise was rejected. A receipt can't say "later" for one notice, so whole batches would wait, with other campaigns' wins in them.

`aLostRaiseThatIsMadeAgainAfterTheirWinsPaysForThem` and `ops_restore_raise_follows_wins` failed first. The second had $5 of $15 written off.

**Cost.** Up to 32 MB of notices over all shards, in memory and in snapshots, which is about 300,000 wins. Further ones stay written off. An edit of such a campaign reads all of its notices. The first line keeps its `late` flag.
The rule hangs on a new field of the restore's entry, so earlier restores replay as they did.

## Why the rest stays open

For three triggers, two pasts leave the same backup, tokens and edits, and have different right books. We keep the budget in each.

| Trigger | One past | The other |
|---|---|---|
| A cut from $10 to $2, and four wins of $1 | The cut is new, so $4 is charged | The cut was lost, and came before the bids. Two lost for good, their money was bid again, and all four won. Only $2 may be charged |
| A raise after midnight, and $15 of wins for a day that had $10 | The raise was lost, so $15 is charged | The raise is new, and $5 was bid twice in the same way. Only $10 may be charged |
| A win comes after the wait | Its window was longer, so its money must be held until then | It was not, and the money is due back. No wait short of the longest possible window serves both |

Bids whose stamps lie within one window can't have lapsed between them, so their sum seems to prove a budget. We worked that through and did not build it: a lost final loss, a lost correction, a repeat at another price
or a window that was shorter for a while each frees money within that time, and each would turn a write-off into an overspend.
Only a token that carried its budgets and window would settle all three. That shows budgets to exchanges, and needs a new format of notices.

A late win that takes a timely one's money is different. Their stamps do tell them apart once both have come, so a fix is possible: keep every win of the wait, and take back the older one's charge. It is not built.
It would keep millions of notices, and the campaign's charged and written-off sums would be the same to within one bid. Each of the four has a test that is expected to fail.

We also looked for a witness of which cut a lost bid had followed, by reading the code, and built none.

- **The bid's generation.** If it is still the backup's, no recall came between. But a cut that leaves room for the committed money recalls nothing, and `thoseThatMayHaveFollowedALostCutAreNotChargedAboveIt` is that very case. Making every cut recall would interrupt the bidding for each small cut of a live ledger.
- **The lost bids' stamps.** The newest shows which older ones had lapsed, but only once it has come, and notices come in any order.
- **A raise that the backup lacks.** No token carries a budget, so charging above the backup's would rest on nothing.
- **Keeping late wins from the money during the wait.** They would all be written off, even with most of the budget free. Now a timely one is only when the budget runs out, and the sum that is written off is about the same.
