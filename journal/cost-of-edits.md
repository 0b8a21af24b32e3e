# What an edit costs the ledger and the bidders

Unless a table says otherwise, its figures are single runs on a shared 32-core EPYC with a load average of 25 to 60. Read them against each other.

## Prices in the listing

A price was part of a campaign's definition, so a new one sent the whole campaign to every bidder, which prepared it again and did not bid for it meanwhile.
The listing already had the price, for sizing slices. From format 4 a price edit makes only a listing, and the bidder refiles what it had prepared.

| `bench --scenario reprice`: 500 campaigns that each block 5,000 URLs | `346d2d1` | `b9d4c0f` |
|---|---|---|
| Longest gap in their bids | 0.60 s | 0.04 s |
| In those of a small campaign whose end is edited just afterwards | 15.35 s | 0.13 s |

The first gap was short only because any one of the 500 fills it. The index lags the listing, and we weighed three answers without building the first two:

| Option | For and against |
|---|---|
| Refuse any bid at a price that is not the listed one | Exact, but every repricing costs bids. |
| Reprice on the wallet's thread, before the permit is used | Exact and free of gaps, but a large repricing would hold up renewals. |
| Bid at the old price for up to 150 ms, then refuse | Built. The request thread checks the time itself, so a stuck indexer can't extend it. |

The 150 ms at first ran from the listing's arrival, however late that was, so a bidder that woke from a freeze could bid a price that was long gone. They now also end with the permit from before the listing.

The check first read a flag and then the time. The compiler had never seen the flag set, so the first price edit threw away the compiled bid path. It is now one comparison with a time that is usually far ahead.

## Single patches

| `bench --scenario patches`: cores of five ledger nodes | At 500 a second | Without patches |
|---|---|---|
| `346d2d1` | 3.95 | 0.33 |
| Held on arrival, under a profiler | 4.25 | 0.43 |
| Shared entries, writes and wake-ups (`5eb2ec6`), under a profiler | 1.48 | 0.57 |
| A vote visits only the holds that its broker may lack (`7924ce4`) | 1.19 | 0.45 |

We expected JSON and the books. Together they were under a tenth. The rest was fixed costs: a Raft entry for each edit, some 40 messages for its hold with a write each, and a caller that woke 50 times a second to look at the clock.
Sharing them needed no new message or format, only short waits while edits are frequent: 25 ms for a hold and 60 ms for an entry. The median patch went from 153 to 201 ms.

The target of 0.5 cores is missed. What remains is spread thin: links 18%, the compiler 18%, the HTTP calls' threads 18%, and Raft most of the rest.
Not tried: one hold for many edits, and small edits riding in the leader's own entries. Those entries wait for notices, which edits must not.

## The tail through a bulk edit

We began by believing that campaigns had to leave the heap. The collector's logs said otherwise, so that was not built:

- 40,000 campaigns are about 100 MB. A quiet second's pause was already 4 to 12 ms, from copying 1.5 MB of small lease objects and scanning the cards that point to them.
- On two cores, the request thread waited 1.3 s for a processor during an edit of all definitions, even under ZGC. The edit makes 500 MB of garbage in 0.7 s of CPU.

So definitions now get a third of the indexer's time, in runs of 20 ms, with prices and small definitions first. Under ZGC on two cores, with its heap also fixed at 512 MB, the worst second's p99 fell from 128 to 23 ms.
The price is that a campaign at the end of a large edit waits longer for its bids, about 2 s for 40,000 by that share.

### Collectors

Four bidders side by side on an idle machine, each with four cores of its own and one request thread at 28,000 requests a second, about 70% busy. Three runs, at `7924ce4`.

| Collector | µs of CPU an answer | Worst second's p99 through 40,000 prices, ms | Through 40,000 end times | Peak MB |
|---|---|---|---|---|
| G1, young generation of 16 to 64 MB | 26.8, 25.3, 28.7 | 40, 30, 41 | 35, 32, 53 | 411–464 |
| ZGC | 27.7, 26.9, 31.1 | 7.5, 5.6, 23 | 75, 15, 100 | 513–526 |
| ZGC, soft limit of 448 MB | 27.3, 26.4, 32.3 | 12, 5.6, 11 | 24, 6.0, 41 | 594–608 |
| The same, touched beforehand | 27.3, 26.4, 31.5 | 17, 5.1, 8.8 | 72, 4.8, 8.1 | 616–641 |

With no edit, the median second's p99 was 3.4 to 4.5 ms under all four, so no collector reaches a p99 of 2 ms. An earlier round, at a rate that turned out to saturate the bidders, said nothing of tails,
and had both of Shenandoah's modes costing 5 to 12% more CPU than G1.

ZGC buys most of the tail for 2 to 12% more CPU and up to 200 MB a bidder. We first tried whether G1 could do as much, with one bidder on three reserved cores at 24,000 a second:

| G1 | Quiet pause, ms | Longest in the edits | Worst second's p99: quiet, prices, end times | Peak MB |
|---|---|---|---|---|
| Young generation of 16 to 64 MB, aiming at 15 ms | 2.2–3.5 | 9.9 | 7, 19, 12 | 455 |
| 8 MB, no survivor space, 1% of the old regions a pause, 320 MB touched beforehand | 1.4–2.0 | 9.6 | 20, 11, 17 | 491 |
| 8 to 32 MB, the same otherwise, and nothing touched | 1.7–2.3 | 8.3 | 6, 8, 17 | 428 |

We made the last the default (`9b7872b`) on those single runs, since most of its pauses in an edit were 2 to 4 ms, against 4 to 10. That was a mistake, and it is undone.
On four 8-vCPU machines, each running `bench --scenario latency --capacity 30000 --bidder-threads 1` both ways in a rotating order:

| Young generation | The bidders' cores | Answers late, % | Worst second's p99, ms |
|---|---|---|---|
| 8 to 32 MB, no survivor space | 1.95, 1.63, 1.89, 1.76 | 17.6, 3.3, 10.3, 8.9 | 178, 144, 156, 151 |
| 16 to 64 MB | 1.79, 1.44, 1.76, 1.55 | 11.7, 0.7, 11.5, 4.5 | 202, 104, 176, 136 |
| The same, on `346d2d1` | 1.98, 1.74, 2.01, 1.81 | 18.2, 15.9, 18.7, 12.9 | 171, 180, 196, 181 |

The smaller one took a tenth more CPU on every machine, and bought no tail. With 400,000 campaigns it took 1.47 and 1.36 cores against 1.20 and 1.32.
Those machines run thirteen nodes that all apply the edit at once, so their tails are far worse than a lone bidder's.

**No second over 5 ms is not reached.** ZGC with a soft limit and a touched heap came closest, and is the choice for whoever values the tail above the CPU.

Untried: keeping a campaign's prepared creatives when only its targeting changes, which is half of an edit's garbage, and a lower priority for the indexer and the compiler.
