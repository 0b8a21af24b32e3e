# Top-ups within the deadline, and why not

## The problem

With 600 bidders, `field` delivers about 96.5% of a central counter, because a small budget must wait in 600 places. The idea was that a request whose slice is dry
waits one round trip for its own region's broker, so that the budget waits in 8.

[top-ups.patch](top-ups.patch) is the prototype. It applies to `346d2d1`, and `X.java` has its switches, such as `-Dtopup=1`. Its loans are instant, so their latency and CPU were not measured.

## What it delivered

`simulate-delivery` on `346d2d1`, with 1,000 campaigns and 3,000 requests a second for 600 s, as a percentage of the counter. `FIELD` is the mean of three seeds, and the other rows have one.

| 600 bidders, unless stated | As it was | With top-ups | 0–12 bids at each bidder, and top-ups | All money at brokers | As it was, 8 bidders |
|---|---|---|---|---|---|
| `FIELD` | 96.5 | 97.3 | 98.9 | 99.0 | 99.1 |
| `FIELD`, lean | 91.9 | 94.5 | 98.0 | 98.2 | 98.1 |
| `SCARCE` | 90.3 | 92.9 | 98.5 | 98.3 | 98.5 |
| `LOST_REGION` | 95.3 | 95.7 | 96.1 | 96.9 | 96.8 |
| Money held, where the counter holds $1,800 | $56,000 | $56,000 | $27,000 | $10,000 | $18,000 |
| Requests that wait for a broker | 0 | 3.6% | 22% | 42% | 0 |
| Top-ups a second at 1.2 M requests, with those that fail | 0 | 64,000 | 616,000 | 1,318,000 | 0 |

## Why we did not take it

It reaches 99% only when a large share of requests wait. Even at the job's own traffic for each campaign, that share is 13–29%. The broker would be on the hot path, and little code would go.
Eight bidders do as well without it, and 48, which can carry the whole peak, come close. So [sizing](../docs/sizing.md#bidders) advises fewer and larger bidders, and we stopped tuning placement for 600.

| Smaller idea | Gain in points | Taken |
|---|---|---|
| Better pacing | About 0.35 | [Yes](plan-marks.md) |
| 8,192 standing bids in place of 512 | One with 8 bidders, at the job's traffic for each campaign | Yes, for small fleets. It doubles the money held. |
| A grace of 6 s and periods of 1 s | 0.1–0.2, of the 0.36 that the extra 22 s of hold cost | No. It erodes the margin for notices. |
| One pool for all regions | 0.2 | No |
| Weighting bidders by their traffic | Under one | No |

`bench` once reported 53% for broad and small campaigns. With its 10 s window the counter reused their last few bids every 10 s and the ledger every 32, and capping one lucky win lost the rest.
Money bid against a counter with the same hold was 94%, so `bench` now reports that too.
