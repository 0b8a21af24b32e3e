# The cost of a large fleet

Admission, partial leases and the report for every campaign are gone: see [flat-leases.md](flat-leases.md).

## The problem

216 bidders at 2,000 requests a second of `field` took 53 cores, with 2 for brokers and 5 for the ledger. So the job's own shape, 600 such
bidders, would cost over 150, against a target of 35. And 33 MB a second crossed between regions at 1.2 M requests a second.

## Where it went

One such bidder on a shared EPYC VM, by thread, a minute after its start:

| | Millicores | Wake-ups a second |
|---|---|---|
| Requests | 160 | 1,000 |
| Links: leases, notices and status | 27 | 134 |
| The optimising compiler, fading | 10 | |
| Accepting connections | 6.5 | 194 |
| Collections, and trimming the native heap | 2 | |

We had suspected scans of 40,000 slices, status reports, the funnel and the collector. Together they were under 5 millicores: the wallet looks only at slices
that were touched. The cost is in waking up. A request that takes 17 µs on a busy thread took 80 here, spread evenly over the kernel, the reader
and the auction, and a wake-up of the link thread took 200 µs whatever it brought. We take that for cold caches, but had no counters to prove it.
Code that runs 20 times a second also takes minutes to reach the optimising compiler: the link thread took 21 millicores after one minute and 13 after five.

The ledger's 5 cores were not the fleet's size either. With 40,000 campaigns, `field` wins 0.75 times a request, which is 45 times the job's share.

## One beat

A bidder ticked every 10 ms, and sent wins every 30, losses every 80 and renewals every 100, mostly in packets of their own. Now it ticks every 50 ms while it
has one sound lease and no backlog, so all three share a packet. A broken link, a page of listings or a full window brings back the 10 ms at once, so
changing brokers takes no longer. The simulator has always run ticks of 50 and 100 ms.

Two regions of one cluster, one on each build, with four bidders each:

| | 10 ms | 50 ms |
|---|---|---|
| A bidder's link thread, millicores | 24.7 | 17.3 |
| Its wake-ups a second | 134 | 55 |
| The broker's thread, millicores | 49.6 | 37.0 |
| A win's answer, p99 in ms | 148 | 168 |

A beat of 100 ms would save about as much again. We left it, because wins' p99 between far regions is already near its limit of 450 ms.

Reading a renewal's accounts in short loops before applying it, as the ledger does, came with the beat. Renewals went from 4.8 to 2.9 of those millicores, in one profile each.

At 50,000 requests a second the same comparison gave 38.4 and 29.3 millicores for the bidder's link thread, and 37.0 and 30.0 for the broker's. We had aimed at half.
With longer turns on the request thread too, a bidder at 2,000 a second of the default workload takes 92 millicores after five minutes, 71 of them for requests.
So 600 take 55 cores before their brokers and ledger, and the target of 35 is missed.

## Packed notices

A notice crosses once to the leader and once to each remote replica, and notices were nine tenths of the bytes. Most of a notice repeats the one before it:
the epoch, the lease, the day, the taker, and the upper bytes of every stamp and number. So each is now a mask and the differences, with prices in cents where they are
whole, names by number, and UUIDs as 16 bytes. `bench-ledger` went from 31 to 8.8 MB/s.

Deflating the links would have needed no new layout, but would have cost every hop CPU and left the log's disk writes as they were; we did not build it.
Bidders still send records, since their links stay in the region and an old broker may be listening. We had also planned for brokers to pass notices on undecoded, until
the profile showed decoding and encoding at 5% of a broker on the default workload, and 9% on `field`.

## What did not help

With 20 bidders a broker, we tried serving its links only every 5 ms (6ade550), and paying an account at once where its pool has money and no queue.
Wake-ups fell from 450 to 270 a second, and the cost from 3.6 to 3.5 millicores a bidder. Neither was kept.

## Hundreds of bidders on one machine

`bench-fleet` runs many bidders' own links in one process, all started at once. One run of each, on 5185995:

| Bidders | 48 | 200 | 600 | 1,000 |
|---|---|---|---|---|
| Processors | 20, shared | 20, shared | 32 | 32 |
| All ready after, s | 6 | 38 | 45 | 77 |
| Seconds from then to the measurement | 20 | 20 | 12 | 12 |
| Bids without a permit | None | None | **15%** | **91%** |
| The same in the 15 s after a broker was killed | None | None | **6%** | **88%** |
| A win's answer, p99 in ms | 345 | 347 | **7,007** | **5,407** |
| Cores: brokers, ledger | 0.55, 0.84 | 1.09, 1.06 | 5.4, 3.8 | 3.1, 2.8 |
| The largest broker, MB | 668 | 1,822 | 2,252 | 2,675 |
| Between regions, MB/s | 2.8 | 5.5 | 33 | 26 |
| Wins on record | All | All | Not reached in time | Not reached in time |

**The two large runs failed, and we don't know why.** The harness may be the cause: all its bidders share one heap, and one thread relays everything between
regions. But the product has a loop that would look the same. A bidder that finds its broker slow opens a lease elsewhere, each lease costs 40,000 reports, and that slows
the next broker. We saw brokers opening and ending leases in this way with 320 bidders on a starved machine, where 18% of bids had no permit, and 160 bidders there
lost 9% of bids for 15 s after a kill. `Admission` is meant to stop that loop. Run this on separate machines before trusting a start of 600 bidders at once.
