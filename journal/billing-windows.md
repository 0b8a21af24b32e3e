# A billing window for each bid

## The problem

A fleet had one win window, of 5 minutes by default, and a request whose `exp` was longer got no bid. Apps cache ads, and video and screens play them later, so exchanges bill up to six hours after a bid.
Raising the one window to six hours would hold every silent loser's money, and all of a dead node's, for six hours, and no day would be final before the next morning.

## Options

Only the last was built. The others were ruled out by argument, so they have no numbers.

| Option | Why not |
|---|---|
| A record for each open bid, with its own deadline | 470,000 bids a second for six hours are ten billion records. |
| Each window as another campaign number | Budgets, days, cuts and history would all have to join the numbers again. |
| One account, with periods of several lengths | The ledger can't know what a dead holder bid on, so all of its lease would wait for the longest window. |
| **An account for each window, whose stamps lead** | Chosen. |

An account's *generation* names its window, and every report, grant, token and claim already carries a generation. A long bid is stamped with the *end* of its window.
So periods, claims, the horizon and the bitmaps' expiry work as before, on a later stamp, and a token is no longer than it was.

- **The stamp leads by the whole window.** Leading by the window less the win window would free money 5 minutes sooner. But shortening the win window would then shorten windows that bids had already promised, and a bill at the very end would have no time for a retry.
- **Windows are rounded up to six classes,** because each one in use costs a campaign an account at every holder. The format has room for 255, so `max_billing_window` is each bidder's own setting and the fleet need not agree on it.
- **Money lapses in sixtieths of its window,** which bounds an account's periods. Rounding the tokens' stamps too was rejected, since a win's time of bid comes from its stamp.
- **Accounts open at the first match.** Standing money in every window for every campaign would multiply the idle leases by seven. The price is that each bidder misses a campaign's first request in a window.
- **Long money never crosses midnight.** An ordinary account is shared by two days for a while. Sharing a long one would hold tomorrow's money for hours, so midnight recalls it, and long bidding pauses for a second or two.
- **A restore waits campaign by campaign,** for the windows that each had money or wants in at the backup. A wait for the fleet's longest window would stop all bidding for six hours. A window that a campaign first used after the backup is not waited for, and its wins are charged from free money or written off.
- **An exchange is silent in a long window only after twice that window** with no win.

## Long holds must not starve a campaign

Bids that lose without a notice hold their money for the whole window, so slow inventory can take a budget that prompt inventory would have spent. The target is 95% of what the campaign spends on its prompt inventory alone.
These are from `simulate-delivery SIX_HOUR_FLIGHT --bidders 40`, for an `asap` campaign that matches both kinds. Each row adds to the one above.

| Long windows may hold what is left beside twice the prompt rate of spend, and at least 3% | Spent |
|---|---|
| With that rate averaged over the hold | 80.3% |
| With the rate over short spans too, and from wins | 94.6% |
| And at most 200 long bids in the first 6 s | 97.0%, with seeds 1 to 3 |

The last loss was at the very start: before any prompt bid is reported, a campaign looks as if it had only slow inventory. The 3% that remains is the floor, which lets a campaign buy some slow inventory in any case.
The rule is for each campaign. One with only slow inventory can still tie up its order's budget.

The pacer keeps an estimator for each window, since one delay curve can't describe both 2 s and 6 h.
An `even` campaign with only slow inventory must bid early, so that lost bids' money returns in time to be bid again. With six hours, 5% won and 99% of losses heard, it had spent 41% by 03:00, 56% by 06:00 and 89% by noon.
With no losses heard, nothing helps: the money turns over four times a day, so a central counter, too, spends under 20%.
That case is compared by bids. We first compared spend, which gave 97.5% and 103.3%, but that also counts each side's luck in winning.

## The heap

The ledger remembers wins and final losses until their horizon, which is now seven hours. We filled its sets directly with 470,000 notices a second for 420 minutes:

| Sets | Threads for each bidder | Heap | Snapshot | Capture, write, read |
|---|---|---|---|---|
| Every closed set packed, as before | 8 | 5,654 MB | | |
| Dense sets left as bitmaps or runs | 8 | 3,650 MB | 3,065 MB | 0.31 s, 23 s, 16 s |
| The same | 1 | 3,307 MB | 2,957 MB | 0.06 s, 11 s, 11 s |

Packing was designed for sparse wins. On a set that has nearly every bid in it, it was about ten times larger than the plain bitmap.

## Wrong guesses

- A restored snapshot differed from the live books. We blamed the order in which accounts close, and changed that. The cause was that long holds were not recounted at midnight.
- The simulator passed while real bidders still signed tokens with the permit's stamp, because it makes its own tokens. Only `LateBillingTest`, on real processes, showed it.
