# What leasing replaces: one central counter

## The question

The simple design reserves each bid on one Valkey or Redis counter. How much worse is it?

## Method

The bidder at `1374dae`, patched to send one `DECRBY` to Valkey 9.1 for each reservation and wait for the answer, on
one connection for each of its two threads. That is the kindest case for the counter: no script to check the budget,
no persistence, no replica and no refund. The patch kept the slices too, so that settlement still ran. A relay added
70 or 150 ms for the distant cases. It is not in the product.

A patched and an unpatched bidder ran at the same moment in one cluster, each under its own `exchange` with 40,000
campaigns, for 15 s a round. The 32 cores were shared, at a load average of 25 or more. Each generator started cold, so
tail latencies say nothing here.

## Results

At 5,000 requests a second each, four rounds after one to warm up:

| | Leases | Valkey on the same machine |
|---|---|---|
| Bids a round | 30,786–30,949 | 30,330–30,971 |
| Median latency | 1.10–1.26 ms | 1.48–1.57 ms |
| Bidder CPU a round | 10.3–11.6 s | 10.7–13.2 s |
| Valkey CPU a round | | 1.5–3.0 s |

So a local counter added 60–150 µs of CPU to each bid, Valkey included. At 20,000 a second (at `da3e826`) the leased
bidder answered 81–98% in time, and the one that waited for Valkey 30–38%.

At 500 requests a second, where about 3,000 bids were due:

| Counter | Bids sent |
|---|---|
| 70 ms away | 22 |
| 150 ms away | 0 |

## What it shows, and what it doesn't

Blocking an event loop is the naive way. Pipelining a turn's reservations would remove most of the local cost and the
collapse at 20,000 a second; we did not build that, so those figures flatter the leases.

No engineering removes the distant result. With 80 ms allowed and 10 ms of it for the exchange's network, a 70 ms round
trip leaves nothing. The 22 bids answered requests with a longer `tmax`. Three of four regions could not bid, and a
counter for each region is leasing again.
