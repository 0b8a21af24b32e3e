# One bidder's mended file got another bidder's timely wins written off

**Found by** an independent tester, which was a model, with `known_k6_mended_file_takes_others_money`. The guarantees had it as an exception, and [the entry behind that](unreadable-claims.md) said that no fix was impossible. One bidder could not read a file, its copy or its sums until that file's claims had expired. When it was mended, its ten wins took the money that was kept for ten of another bidder's, and those were written off.

**Cause.** An account's kept money is pooled, and the books let any win draw on it whose taker had claims standing at its period's closing, even partial ones that named only another campaign.

**Fix.** From `OWN_CLAIMS`, whenever money lapses under a taker's partial claims alone, the books keep those claims as its bound for the periods that have closed, and count what its wins draw. A win beyond the bound gets only free money. The bound outlasts the full claims that follow the mending, since those can't bring back what has lapsed. The exception is gone from the guarantees.

| Other option | Verdict |
|---|---|
| Require that the taker's present claims name the account | It passes the script only while the wins overtake the next claims, which name it again |
| Let a win draw only what leaves the other takers' claims covered | Claims are upper bounds, so it would write off wins that were claimed |
| Keep the old claims for as long as the partial ones are renewed | A file that is never mended would hold a dead process's money for hours |

**Tests.** `ClaimsTest.aWinThatPartialClaimsLeftOutTakesNoOtherTakersMoney`, and the second half of the simulator's `AWAY`, in which a mutant removes the bound. `TakenWins` no longer excuses other wins for what an unreadable one had reserved.

**Cost.** The books hold a second copy of a taker's claims, only after such a fault.

**What is left.** The bound is by account and not by win. The bidder that could not read its file in time is outside the guarantees' assumption, and its mended wins can still take the place of its own other wins of that account, if those wait even longer.
