# A plan below zero made an entry that no replica could read

**Found by** two of 100,000 fresh simulator seeds, just after a whole CI run had passed. The fix for [large multipliers](bug-multiplier-strands-budget.md) caused it, and b6e10370 does not have it.

**How it showed.** A replica that was rebuilt from a snapshot differed from the leader. It had refused an entry with "-14664 is out of range".

**Cause.** What a large bid has drawn from the savings is judged against a share of the money left. With a total budget below what earlier days had been billed, that was negative, and so was the plan's next mark.
Real replicas all read the entry's bytes, so each would have refused the whole entry, with its renewals and wins. We did not run that.

**Fix.** The money left counts as zero there, which also covers a daily budget that is cut below its charges. The mark's other amounts are bounded at zero where they are made.

**Wrong guess.** We first suspected the new fields for false dates, as the newest stored state. Comparing the two books field by field showed that the follower had simply stopped.

**Tests.** Both seeds are in `FailedSeedsTest`, and failed first.

**Cost.** None.

**The rest of that run.** Two seeds fell short on a starved ledger, which is [known](bug-81-starved-ledger-changes-leader.md). One was a [gap in the model](bug-13-given-up-request-undoes-cut.md#the-simulator-lacked-the-rule).
In two, 55096601837696 and 55096601856366, an expired lease held money too long after changes of the window. Those are open, and not traced.
After the fix, 20,000 more had two that fell short in the same way, and 186327310378804, in which a bidder could not bid for 0.25 s under overload.
