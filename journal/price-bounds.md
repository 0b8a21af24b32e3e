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

## What it costs plain campaigns

A layer without priced campaigns has no sketches and no groups. With the default funding B took 2.16–2.36 against the release's 2.20–2.37. With all campaigns funded, C took 1.92–2.25 against 1.86–2.16, which is under 0.1 µs of a request's 30. A priced layer has four more bytes a posting, and eight for each of a campaign's modifiers.

## What changes for buyers

Where an exchange has a price step, two prices that factors have lowered may round to one. They used to share the imp by lot. Now the higher one before rounding mostly goes first, as it [already did](bug-price-step-stops-tied-campaigns.md) for plain campaigns. Prices that are equal before rounding still share.

## How it is checked

`IndexPropertyTest` refuses every reservation, so the auction must offer all its matches. It compares them, their prices and their order with `ReferencePricer`, which prices one campaign at a time in decimals. It has five models and a missing one, up to 50 modifiers, deals, three time zones, paced prices, and edits that leave several layers.
