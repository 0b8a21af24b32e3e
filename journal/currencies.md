# Other currencies, with the books in dollars

## The problem

Five of 40 public sample requests got no bid for their currency, and a floor in euros stopped even a bid in dollars.

## Options

Only the chosen ones were built. The rest were judged on paper, but for one figure from an earlier fluid model.

| Question | Option | Verdict |
|---|---|---|
| When to convert a win | At the notice, by the present rate | With moves of up to 0.5%, 35% of modelled wins passed their reservation. A notice would also need a rate, which may be gone |
| | As a share of the reservation, with the foreign bid in the token | Chosen. It passes the reservation only if the price passes the bid |
| Where the rates live | In every shard | A failed write leaves shards apart, and needs mending as the stop switch does. One auction ranks campaigns of several shards, so it needs one table anyway |
| | In the first shard, sent with its permits | Chosen. Bidders keep the table through that shard's outage, and judge its age by any shard's wall time. A bidder that starts in that outage has no rates |
| Where floors meet prices | In the bid's currency | The index and the pricer would convert for each candidate |
| | In dollars, converted once for a request | Chosen. A floor becomes the least dollar price whose rounded bid meets it, which `ConversionTest` checks against exact fractions |
| `exchange_cost` | Worked out from the dollar cost | Exact for euros, but a nano-dollar is 150 nano-yen |
| | Carried in the notice and the row | Chosen |

The books remember only dollars of a win, and a correction's row is a difference. So a row that may still be corrected lists the amount that its dollars give, and the final row brings the sum to the exact bill. No state was added for each win.

A millionth of a rupiah is less than a nano-dollar, so an agreed price would not have come back from dollars as it was stated. The step of a bid therefore grows by tens until it is worth one.

## What failed

- We expected the played exchange to tell a bid's rate from its price. The audit then blamed a right bid: €4 is $4.32 at 1.08 and $4.36 at 1.09. Refusing such pairs of rates failed too, since even 1.0876543 and 1.1234567 collide under $100. It now looks up the campaign's price, and so can't judge foreign bids that are priced by a model or the pacer.
- The cluster test at first passed its audit with no bids at all, because the exchange loads campaigns only into an empty cluster. It now requires the verdict `held`.
- A bid at first reserved its campaign's price, from before the rounding. Four wins in a fault run were then charged a nano-dollar above their bills times the rate. It now reserves the rounded bid's worth. Below the bid one nano-dollar can remain, since the reservation is rounded up too; ending that needs the rate itself in the token. The simulated bidder still reserves the unrounded price.
- The simulated script set rates before it restarted the nodes that it had crashed, and stalled when those were a majority. It restarts them first.

`RATES` passed 400 seeds, and each of its seven mutants fails at the first. The cost to dollar traffic was not measured.
