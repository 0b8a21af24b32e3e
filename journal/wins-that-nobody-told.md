# Two losses that no ledger can prevent

## A timely win whose bidder is away

A bidder takes a win in time, can't commit it, and then dies or loses its disk for longer than the win window and 30 s. When it comes back, the win may be written off.

Take two runs. In one, a bidder dies with a win on its disk. In the other it dies with none. Until it returns, every message that the ledger gets is the same in both, apart from the claims that got through, and those are already honoured for the window and 35 s.
Promise 4 says that the money must return in the second run, so it returns in the first. If new bids then spend it, charging the old win too would break promise 2.

| What could be done | State |
|---|---|
| Charge the win if its day's money is still free | Done, and it is the usual outcome. |
| Keep the money while any claim of the win stands | Done, for as long as promise 4 allows. |
| Count the write-off against the budget, so that the bill stays bounded | Done. |
| Copy each uncommitted win to another bidder | Not built. A win that can reach another node can nearly always reach the ledger, and the case left is a region that is cut off, whose write-offs the promises allow. |
| Charge it above a later cut, as its bid came before that | Not built. The limit has by then followed the money down, and an advertiser who was shown that limit would see it rise again. |
| Charge it later, when held money lapses unspent | Not built. It would change write-offs long after their lines, for a sum that the budget bounds anyway. `ledger settle` shows that it is possible, should the sums ever matter. |

`record_timely_win_written_off` shows the case, with a budget that is cut to zero. The argument above does not cover that script: nothing has spent its money again, so charging the win above the cut would break no promise. Only money that was spent again is beyond any system.

## An exchange that bills for wins it never told of

A lost auction sends no notice either. So a bid that won in silence and one that lost give the fleet exactly the same input, and most bids lose.
A ledger that held their money would stop a campaign that wins 1% after a hundredth of its budget. One that frees it lets the silent wins be billed on top.

Only statistics can tell. When all of a region's notices stop, [the rule on silent exchanges](silent-exchanges.md) cuts its bids to 1%. When only some stop, the win rate falls, as it does when a rival raises its price,
and no threshold tells those apart without throttling healthy exchanges. The one witness is the exchange's bill, which can be matched with the win log by `bid_id`. `money_some_notices_stop` shows the case.
