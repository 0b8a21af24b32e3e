# What leasing replaces: one central counter

## The question

The simple design reserves each bid on one Valkey or Redis counter. How much worse is it?

## The first try was unfair

The bidder at `1374dae` sent one `DECRBY` for each reservation and blocked its event loop until the answer came, on a machine
with a load average of 25. A local counter then added 60–150 µs of CPU to each bid, and collapsed at 20,000 requests a second.
From 70 ms away, 22 of 3,000 bids were sent. Most of that was the cost of blocking, which nobody would ship.

## Method

The bidder at `ae46bb6`, patched, and Valkey 9.1. The patch is not in the product.

- The bidder's thread has one connection to Valkey, on its own event loop, and never waits. It adds a `DECRBY` for each bid to a
  buffer, writes that once a turn, and sends each response when its replies are in. If they are not in 3 ms before the deadline,
  it sends a no-bid.
- This is the kindest case for the counter: no script, persistence or replica, budgets that never run out, and no refund for
  the 95% of bids that lose. A real one needs all of those.
- The patch keeps the slices, so that tokens and settlement still work. The table therefore credits the counter with all the CPU
  outside the bidder's HTTP thread, and with the broker's.
- One process switched between the designs every 15 s under one `exchange`, so each met the same heap, compiled code and traffic.
  The first 2 s after a switch are left out. A relay delayed the distant cases.
- 40,000 campaigns, one bidder thread, one broker and one ledger node, on three vCPUs of a shared Xeon whose other vCPUs were busy:
  one for the bidder, one for the generator, and one for the rest.

## Results

12,000 requests a second on 1,024 connections. Median (range) of three rounds; a round's latency is that of its median second.

| | Leases | Counter, local | 70 ms away | 150 ms away |
|---|---|---|---|---|
| Requests bid on | 39.3% | 39.2% | 15.6% | 0.0% |
| p50, ms | 1.5 (1.3–2.1) | 2.4 (2.1–2.5) | 2.1 (1.8–3.4) | 1.8 (1.8–1.9) |
| p99, ms | 5.9 (5.5–9.1) | 9.1 (8.5–9.5) | 76 (76–79) | 139 |
| CPU a request, µs: the HTTP thread | 46 (42–57) | 53 (48–57) | 51 (43–55) | 45 (42–48) |
| The rest of the bidder, and the broker | 14 (13–16) | | | |
| Valkey | | 5.5 (5.1–5.7) | 4.1 (3.5–4.7) | 4.4 (4.0–5.5) |

Three rounds could not separate the first two columns' CPU, so those ran six more times each, for 10 s, at 18,000 a second on 256 connections:

| | Leases | Counter, local |
|---|---|---|
| CPU a request, µs: the HTTP thread | 35 (29–45) | 41 (37–45) |
| The rest of the bidder, and the broker | 8 (7–11) | |
| Valkey | | 3.7 (2.6–4.1) |
| In all | 43 (38–56) | 45 (40–49) |
| p50, ms | 1.6 (1.4–4.5) | 2.4 (2.0–73) |

The ledger took 9–15 µs more in both. In one of the counter's rounds, 26% of answers were late. The generator's vCPU was near its
limit too, and we did not find the cause, so we don't hold it against the counter.

## What it shows

**Beside the bidder, a pipelined counter costs about what leases do.** It adds some 10 µs of CPU to a request, or 25 µs to a bid,
and under a millisecond. Leases spend nearly as much on their upkeep at this small rate. We had expected leases to win clearly here
too, and they don't. Their upkeep grows more slowly than the traffic, though: at 1.2 M requests a second the brokers took under 1 µs a request.

**Distance decides it.** With 80 ms allowed and 10 ms of that for the exchange's network, a 70 ms round trip leaves nothing. The bids
that survived match the 40% of requests that allow 100 ms or more, and they took 70 ms against a budget of 15. From 150 ms away, none survived.
So one region of four could bid as it should, and a counter for each region is leasing again.

Not measured: Valkey's limit. At 470,000 bids a second, 10 µs each would be several cores, so the counter would need shards, and the hot
campaign is one key. Deeper pipelines would lower that cost.
