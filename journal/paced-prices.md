# Pacing by price

## The problem

A $3 campaign bid $3 in every first-price auction, and with more matches than money it skipped most of them. The same money buys several times the impressions if it bids on all, and lower.

Three things make that hard. The throttle hides how many more matches there are, so a campaign that is on its plan may be priced right or ten times too high. A lower price wins less, and each lost bid holds its money for 320 s: at 1.2% won, a third of a day's budget is held. And a small campaign has a few wins a minute, so its pace is mostly chance.

## How it was judged

`simulate-delivery LOWEST_COST PRICE_SHOCKS --bidders 12 --rival-prices FILE` runs the real books, brokers and wallets through a whole day. Rivals' prices were drawn from the counts of 15.4 million impressions that iPinYou won in 2013 (Liao, Peng, Liu and Shen, ADKDD 2014; split by Zhang, Yuan, Wang and Shen; counted by Cai and others, WSDM 2017). They have no open licence, so they are not in this repository, and the tests use invented prices. Those auctions were second-price, and first-price rivals would bid less.

`bid_cpm` is at the 75th percentile, which wins 16% of the auctions. Budgets are $6 to $24 at a $3 CPM, to keep the runs short, which makes them noisier than most real ones. Four campaigns compete, and each matches four auctions in five.

## The controllers

| Competing campaigns, seed 1 | Impressions a dollar against `fixed`, at 3, 10 and 100 times the supply | Price's range from 30 to 150 minutes after rivals double: alone, competing | Listings a campaign and minute |
|---|---|---|---|
| Steps of 3% a minute, by the sign of the lead; up while half the money is held | 1.64, 2.82, 5.48 | 38%, 18% | 2.1 |
| Steps of 12% a minute; up while 70% is held | 1.64, 2.87, 6.13 | 105%, 41% | 4.4 |
| In proportion to pace and lead, with a `fixed` campaign's plan | 1.65, 2.73, 4.83 | 36%, 27% | 3.6 |
| And a plan that counts on a higher price | 1.66, 2.88, 6.24 | 31%, 17% | 3.4 |
| And lower gains, 30% of the speed while chance explains the pace, and 85% held (**chosen**) | 1.68, 2.95, 6.62 | 20%, 12% | 2.0 |
| Or the first gains, 20% of the speed, 85% held, and a plan that hopes to win 20% | 1.71, 3.00, 6.63 | 16%, 12% | 1.8 |

All delivered at least 98.8% of every budget. The last two rows each change several things at once, which were not tried apart. The last is a little cheaper, but it delivered up to 0.3 points less, strayed twice as far from the plan, and had a wider range after rivals halved (21% against 15%). The range includes the true drift of the price with the traffic. [The patch](paced-prices-trials.patch) has them all.

**Fixed steps oscillate,** as an integrator that steers an integral must. The lead is a buffer of about seven minutes, so its sign says that the price was wrong some time ago. The pace says that it is wrong now, and damps the loop.

**The plan mattered more than the controller.** A plan leaves time for its tail by the share of bids that win. As the price fell so did that share, the plan hurried, and the hurry raised the price again. A `lowest_cost` plan now assumes the share that `bid_cpm` would win, scaled from the day's mean price, and at most 10%. We use the day's totals since a recent share would lag behind a price that had just risen, and start a rush. If the share does not grow with the price, that plan is too slow: by the fluid model, a true 5% would cost up to two points. That was not run.

**Wins that stop are no reason to go lower.** The estimator then counts every new bid as won, so the campaign looks throttled. The controller raises the price in that state.

## Misses

The best single price is the lowest at which a central counter, with the same hold, spends 98% by bidding on everything. At 100 times the supply we beat it by 11%, since the price can rise at the end. Against a counter that holds nothing we get 79%.

Shorter plans do worse. Six hours on invented prices got 79 to 84% of the best single price at 3 to 100 times the supply. We think that is because the plan stays even and buys its last 1.5% dearly. One hour is all tail, so the price stays at `bid_cpm`, and 73 to 84% is delivered.

## Choices about the price itself

- **Money is still placed in bids of `bid_cpm`.** Placing it in paced bids would leave a deal's agreed price, which may be ten times higher, a large want that misses its first request. It also left brokers and wallets as they were. The cost is that a plan of a few dollars a day moves in the same coarse lumps as a `fixed` one.
- **The price is worked out before each creative's and deal's floor is checked.** Pricing afterwards, as the first sketch did, dropped a campaign whose other creative would have passed.
- **A campaign is filed under its paced price,** so ranking stops as early as for fixed prices. One that names deals stays under `bid_cpm`, and reads the paced price from its row.
- **An agreed price ranks as itself,** where it used to rank as its campaign's `bid_cpm`. Among equal prices the higher `bid_cpm` still gets a shared deal.
- **`min_bid_cpm` bounds the pacer, and not the factors.** Someone who writes a factor of 0.1 for a poor site does not want it raised.
