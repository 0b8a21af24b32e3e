# A campaign that could not prepare its midnight went on bidding for the old day

**Found by** the simulator, on fresh seed 189011047141520 of `WRONG_DATE`. A bid 19 ms after midnight was booked to the day before.

**A wrong guess.** That scenario's check allows no lag, and the simulator's manual allows 0.25 s, so the check looked too strict. The trace's boots on fast clocks also pointed at the ledger's time. But that was within 57 ms of the truth from 25 s before midnight, and the other campaign had its next day in time. This one's listing never named a midnight, so it would have bid for the old day until a recall reached it.

**Cause.** A day can't open the next while the day before still has a share of its money. The fleet had crashed twice since the last turn, two minutes earlier, and $0.072 of that share still [waited for lost bidders](waiting-for-lost-bidders.md), which is why the seed passed before format 10. Any other refusal to open tomorrow did the same, such as a group with too little room in it. Bidders were told nothing.

| Option | Verdict |
|---|---|
| Allow 0.25 s in the check | It would hide a wrong day that lasts until the ledger's next report of the time, and a renewal |
| Recall the money before midnight, and let three days share | It changes how money is held, and a waiting budget would still refuse |
| Close the listing for its last seconds | It loses bids that are right |
| **Tell bidders when the day ends, and have them stop** | Chosen. It only refuses, and only the bids that were wrong |

**Fix.** From format 10, a listing whose day ends within 10 s, and has no next, gives that end as a negative time. `Permit.reserve` refuses a bid after it, in any billing window. The check is unchanged.

**Tests.** The seed in `FailedSeedsTest`, and `MidnightTest.aDayThatCannotOpenTheNextTellsBiddersToStopAtItsEnd`. The rule has no mutant, since about one seed in 700 needs it, and the seed fails without it.

**Cost.** A bid tests the sign of a word that it reads anyway. Such a campaign takes one more listing, and makes no bid from midnight until its bidder hears of the new day.
