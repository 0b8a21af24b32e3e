# Bounds on prices

## The problem

Postings are sorted by a campaign's ceiling, and factors lower every price. So the auction read the row of every match whose ceiling passed the best price. With a model and modifiers on all 40,000 campaigns, matching and answering took 25 to 32 µs a request, against 2 for plain campaigns. [models.md](models.md) has the first attempt.

## How it was measured

Several builds were loaded into one JVM, each with its own `AuctionBenchmark`, and took 32 requests in turn. A figure is the median of 2,048 turns, in µs a request for matching and answering. The prices of all bids were compared as well. The machine was a busy EPYC, whose speed moved by half, so **compare only within a row**. Ranges are of three passes.

*Shared* is one model of a million rows, and two modifiers with the same targeting in all campaigns but each campaign's own factors. *Own* is four such models, one of them keyed by size, and one to six modifiers on countries, devices, hours and segments of each campaign's choice (`-p modifiers=own`). In that case most modifiers on hours and segments are unlike any other.

## The options

| | Shared | Own |
|---|---|---|
| `76440c80` | 25.2–26.7 | 22.2–23.6 |
| A. Groups: each list is walked once for each model, under that model's factor | 5.6–5.9 | 6.5–6.8 |
| B. Sketches: every fitting posting gets a bound from a few words, and no row is read | 8.2–9.1 | 16.0–16.9 |
| A again, in another run | 5.6–6.8 | 6.6–7.3 |
| **C. Both, with sketches read last** | **3.7–4.4** | **4.9–5.5** |

A is the design of [the unreleased features](unreleased-features.md). It reads the row of each campaign that its own modifiers lower, and campaigns whose model is rare get nothing from it.

**We expected B to replace A, and it lost to it.** A sketch costs a cache miss, and so does each targeting that is not shared. Those were 60% of its time, because nothing told the walk where to stop.

C has three steps, each dearer and rarer than the last.

1. **A list's factor** is the highest of its layer's groups, and ends the walk early. It holds only for a bucket whose remaining postings are all in groups, which is one bit of each posting. So a plain campaign slows only the lists that it is in.
2. **A posting's group** gives a rough bound, without a cache miss. Each list is walked once, however many groups there are.
3. **The sketch** is read only while its rough bound is the highest. That mostly gives the very price, so the first row that is read wins, unless its other rules or its money refuse it.

A targeting lies just before the first sketch that has it, so one that is not shared adds no cache miss. Equal targetings are found by comparing their words, and not by a hash alone, since a false match would give a wrong bound.

A group at first counted only its model. The test that came with A, in which one modifier halves 10,000 prices, then read every sketch and ran out of time. A group now also counts the modifiers that all its campaigns have, each at the highest of their factors.

## Each later change by itself

| Change | Without | With |
|---|---|---|
| One array for a model's keys and factors, and all of an imp's look-ups begun together. Four models, shared modifiers | 3.77–3.91 | 3.68–3.85 |
| The same, own modifiers | 4.56–4.68 | 4.27–4.43 |
| Up to 63 groups, each with at least a 256th of the campaigns, in place of 15 with a 32nd. Forty models | 25.8–27.4 | 8.5–9.2 |

## The result

| Own modifiers | `76440c80` | With bounds |
|---|---|---|
| 40,000 campaigns, three models | 30.8–35.6 | 4.2–5.2 |
| 400,000 campaigns, three models | 8.4–11.6 | 4.2–6.4 |
| The `field` workload, two models | 6.1–8.0 | 4.3–5.7 |

We did not trace why the release is quicker with 400,000 campaigns than with 40,000.

One `lab/measure/duel` of real bidders, with `+pricing`, gave these µs a request. The other threads' figures are raised by compilers that were still at work, and may miss short-lived indexing threads.

| | Request thread | Against plain | Bidder's other threads | Ledger |
|---|---|---|---|---|
| Plain, now | 28.1 | 1 | 6.5 | 8.0 |
| Priced, now | 29.9 | **1.06** (1.04–1.08) | 7.0 | 9.3 |
| Priced, `76440c80` | 46.8 | 1.77 (1.71–1.82) | 7.1 | 9.3 |

The last row also lacks the later changes to the readers and the loop.

**Repricing is dearer.** Each filing makes its sketches anew. With own modifiers and 4,000 new paced prices a second, the index took 32–42 millicores and 22 MB of garbage a second, against 18–25 and 8. The ledger looks at about 1,000 campaigns a second in each shard. Sketches that outlive a filing would save a third of that time, but need their terms counted and freed.

## What it costs plain campaigns

A layer without priced campaigns has no sketches and no groups. With the default funding B took 2.16–2.36 against the release's 2.20–2.37. With all campaigns funded, C took 1.92–2.25 against 1.86–2.16, which is under 0.1 µs of a request's 30. A priced layer has four more bytes a posting, and eight for each of a campaign's modifiers.

## What changes for buyers

Where an exchange has a price step, two prices that factors have lowered may round to one. They used to share the imp by lot. Now the higher one before rounding mostly goes first, as it [already did](bug-price-step-stops-tied-campaigns.md) for plain campaigns. Prices that are equal before rounding still share.

## How it is checked

`IndexPropertyTest` refuses every reservation, so the auction must offer all its matches. It compares them, their prices and their order with `ReferencePricer`, which prices one campaign at a time in decimals. It has five models and a missing one, up to 50 modifiers, deals, three time zones, paced prices, and edits that leave several layers.

Seven wrong bounds were put in, one at a time, and its first seed caught each: no margin for rounding, the lowest shared factor, a term that not all share, one zone for all, an ungrouped posting under the list's factor, a modifier for deals, and verdicts shared between layers.

The bids had the same prices as the release's on 1,048,576 priced requests, half of each workload. Models that are keyed by size were left out of that, since the creative is then drawn by lot and sets the price. For plain campaigns, `lab/measure/decisions` with the public samples found no difference in a million requests.

## What stands in the way

**Loose bounds.** These cases read more rows, as before: a campaign that names deals, a modifier after the 32nd or with a list of over about 120 entries, and a model that is keyed by size when the imp has a video, a ratio or several sizes. A model outside the 63 largest groups costs a cache miss of its own, and its lists are walked down to the best price.

**Plain matching was not made faster.** In a real bidder it takes 11,300 cycles of a request's 111,000, against a bound of 2,700. Reserving takes 3,500 and signing 1,700. The profile is flat, and is mostly cache misses that each wait for the last.

| Share of `Auctioneer.bid` | |
|---|---|
| The directory | 12% |
| Fetching the lists | 12% |
| Searching them | 14% |
| Fetching the row and its money | 11% |
| The rules, half of which is decoding the page's hosts and the categories | 18% |
| Opening the request, and its billing windows | 8% |

No part is worth more than 2% of a request. The misses could only overlap with other work if a thread matched several requests at once, which was not tried.
