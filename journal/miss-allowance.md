# Why a fresh bidder was slow, and an allowance for misses

## The problem

A bidder that had just reported ready had a p99 of 12–25 ms in its first second at 25,000 requests a second, where a warm one had 2–3. Two rounds of work on
[the rehearsal](bidder-start-up.md) had assumed that the compiler was the cause. It was not: the logs of that second show only a handful of deoptimisations on the request path.

## What it was

| Cause | How we knew |
|---|---|
| It leased from whichever broker's link opened first, often a distant one, and two seconds later filled a second lease at the best | Recalls in `Purse` were deoptimised 0.7 s after it was ready. A fresh bidder should have none |
| It merged its index a second after loading, and then collected what loading had left | Four pauses of 6–10 ms in the first two seconds of load |
| Every slice starts by counting 64 misses, and a miss is a full match | A fifth of the request threads' samples were in the auction's loop, the look-up of slices, and their listings |

## Options

| Change | Ready after | First second's p99, each run, ms |
|---|---|---|
| None | 3.7 s | 20.6 |
| Wait for the best broker; merge and collect before reporting ready | 2.7–3.7 s | 12.7, 7.1¹, 15.3¹ |
| **That, and an allowance for misses** (`830cc68`) | 3.3–3.6 s | 3.3, 6.8 |

¹ Under a profiler. All shared the machine with other work.

On a machine of their own, alternately, the first row had 17.9, 12.7 and 11.7 ms, and the last 4.0, 5.1 and 3.6. They were ready after 3.9–4.5 s and 3.4–3.7 s.

Counting fewer misses for each slice had been tried twice ([bidder-cpu.md](bidder-cpu.md)), and only shortened the burst. Its height comes from how many slices count at
once. So there are now two bitmaps, of the campaigns that have money and of those that have money or count. A thread walks the wider one while its allowance lasts.
The choice is made for a whole imp. A cap on the misses of each imp, which we did not build, would count only the dearest campaigns' demand.

## What it costs

Demand is learned a little later: 35% of the first second's requests got a bid, against 35–38%. Delivery looked a point lower too, 98.0% against an earlier 99.1%. That
was the seed: side by side on one seed it was 98.0% without the allowance and 97.9% with it.

The first version allowed 20,000 misses a second and had no limit on debt. A checker sent 400 requests whose `qty` no slice could pay for, and the thread counted no
miss for 40 s. Refusals of funded slices are now free, debt stops at 20 ms, and the rate is 50,000. The simulators have no allowance, since their work takes no time.

The full collection pauses a bidder for 84 ms with 40,000 campaigns. That would make answers late for an exchange that sends to it before it is ready, but not bids.
