# The benchmark's workload

## The problem

`bench` must bid on 30% of requests with one campaign matching 30%, yet no campaign may make over a third of the bids.
Thousands must bid, a quarter of them limited by their budget, with budgets of $50 and more, in a run of under a minute.

## Making budgets bind

At a $3 CPM, $50 is 16,000 bids. A run has about 1.6 M bids, which could exhaust a hundred such budgets, not thousands.

| Option | Verdict |
|---|---|
| Prices of $100 CPM and more | Distorts everything else that is counted in money. |
| Let `even` pacing do the limiting | The pace depends on the hour and on the pacer, so the workload would change with the time of day, and with the code under test. |
| Daily budgets of a few cents | Outside the stated range, and renewed at midnight in the middle of a run. |
| Daily budgets as stated, and campaigns at the end of their flight with a `total_budget` of a few bids | The same at any hour. **Chosen.** |

Nearly all of those campaigns are broad. A narrow campaign with two bids left cannot keep a slice on four bidders, so its
delivery would measure that arithmetic and not the leasing.

## Keeping the hot campaign under a third

The highest price wins, so the hot campaign must be outbid on most of its matches while 60% of requests get no bid at
all. High floors would give those no-bids, but an index ordered by price would then reject them for free. Instead
campaigns crowd onto the same 42% of users, those with segments that advertisers buy, and the narrower pay more.

Shapes, from a plain matcher with a central counter over 1.5 M requests:

| Draft | Bid on | Hot campaign's share of bids | Campaigns that bid | Limited |
|---|---|---|---|---|
| 10% broad, 85% of them ending; a fifth of the narrow ones ending | 39.9% | 39% | 30,149 | 19% |
| 25% broad, 95% of them ending; some of the rest outbid the hot campaign | 38.9% | 21–23% | 32,000 | 30% |

The first draft looked fine on 300,000 requests, where the hot campaign had 6% of the bids: the ending campaigns hid it
until they ran out. The second reached only 25.2% limited in its first real run, so the final workload has 30% broad
campaigns, with fewer bids left each.

In runs far longer than `bench`, the $50 campaigns that outbid the hot one run out too, so its share should rise.

## A short win window

`bench` uses a 10 s window so that periods close while it measures. The ledger then holds a lost bid's money for about
30 s: the window, 15 s of grace and the rest of a period. The reference frees it after 10 s, so it can bid the
small budgets three times as often; the first run showed 73% delivery for broad campaigns and 146% for the hot one.
Giving the reference the same grace was considered and dropped: a counter without latency needs none, and it would only
flatter the result. Delivery is judged with `--win-window 300s` instead.
