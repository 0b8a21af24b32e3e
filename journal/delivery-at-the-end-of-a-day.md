# The last dollars and the last 0.4%

A study of `76440c80` found that little budget goes undelivered, and named three small jobs.

## The measure

`bench` printed spend with no campaign counted above a counter, at about 86%. A perfect counter with the ledger's hold scored within a point of the fleet, since a 10 s window lets the usual counter reuse its last bids three times as often. That figure is gone from `bench`'s summary, and the line for money bid, against the same hold, stays.
`FIELD`'s counter now has the ledger's hold, and a run lasts 1,000 s by default, so that lost bids return within it. `END_OF_DAY` plays the last 126 minutes, with matches in pages and sessions.

## Scarce money after a session

A slice kept scarce money for three of its usual gaps. With 600 bidders that average takes in the minutes between sessions, so up to ten bids waited where the user had gone. The wait is now 20 s at most where the last match repeated. The study had found that 10 s, or any limit for independent matches, costs bids.

| `END_OF_DAY` with 600 bidders, percent of what was left | The study's rig, before | Target | Seeds 31, 32 and 33 | Counter |
|---|---|---|---|---|
| `even`, $4 left, 20% won, 3 matches a second | 74.8 | 93 | 95.7, 93.5, 94.6 | 99.3 |
| `even`, $2.50 left, 5% won, 7 a second | 48.6 | 60 | 65.3, 63.1, 63.1 | 69.4 |
| `even`, $4 left, 20% won, 0.45 a second | 78.8 | | 90.5, 89.8, 86.0 | 96.1 |
| `asap`, $1 left, 1.67% won, 25 a second | 19.7 | | 28.1, 29.1, 29.5 | 33.8 |

The study's bidders renewed every 400 ms and these every 100, and we did not run the old code on the new case, so the columns are not a pair. Seed 33 also had the changes for [crowds](sudden-crowds.md).
With all the changes, 12 bidders and seed 62, `SCARCE` went from 91.0% to 91.2%, for 3.6% more entries at the ledger, and `FIELD` had 0.8% more.

## What a plan gives up

A tail never ends, so every plan left 0.4%. Leaving 0.05% lengthens the tail by as many holds as it takes to spend seven eighths of what is left, which is 50 minutes at 20% won and 3.6 hours at 5%.

| Option | For and against |
|---|---|
| 0.05% for all | The study measured a lead of 37% in place of 15% at 5% won. |
| 0.05% from a share of wins on | An hour's flight that wins half its bids would be all tail. Rejected on paper. |
| 0.05% where the tail grows by little of the time that is left | A plan is made afresh twice a minute, so it would go back to 0.4% towards the end. Rejected on paper. |
| **The same, by 4% of the whole plan's time** | Built. That is from 18% won for a day, and from 54% for six hours. Other plans are as they were. |

| A day of $500 with 12 bidders, seed 61 | Delivered before and after, % | Furthest lead over the traffic, % |
|---|---|---|
| 20% won | 99.58, 99.94 | 3.4, 4.8 |
| 60% won | 99.72, 99.94 | 3.1, 3.3 |

That meets the target of 99.9% with at most 2 points more lead. Against the plan of a campaign that wins everything, the plan at 20% won leads by 3.7 points, where it led by 0.5.
