# Reading, framing and naps, made a little leaner

## The problem

The aim was 1.35 times 76440c80's answers per CPU-second, over HTTP and over HTTPS with gzip. **These changes give about 1.11 and 1.06, so that was missed.** Most are pieces of [the unreleased work](unreleased-features.md), merged with the fixes since. [The first write of a win](first-write.md#one-thread-writes-and-syncs) has its own entry.

The machine was a shared AMD EPYC with AVX2 and no AVX-512. Compare figures only within a row or table. Brackets are 95% intervals.

## Whole runs

`bench --rate 50000 --bidder-threads 1 --connections 128` ran on both builds at once, each on 16 processors, which changed sides. The newer is 10bbc2f1, which has all but the keys below. Every audit passed.

| | Answers per CPU-second, 76440c80 | 10bbc2f1 | Ratio | Request threads, millicores | p99, ms |
|---|---|---|---|---|---|
| HTTP | 16,447 | 18,348 | 1.12 | 1,680; 1,519 | 90; 10.0 |
| | 16,280 | 18,141 | 1.11 | 1,734; 1,487 | 9.9; 9.5 |
| | 14,679 | 15,946 | 1.09 | 1,920; 1,770 | 46; 20 |
| HTTPS with gzip | 12,927 | 13,638 | 1.06 | 2,454; 2,340 | 10.8; **69** |
| | 12,903 | 13,751 | 1.07 | 2,437; 2,273 | 84; 7.2 |
| | 12,024 | 12,300 | 1.02 | 2,680; 2,583 | 38; **68** |

The host withheld processors in every pair, for 44 to 1,129 s in all. The older build had four runs with a p99 of 20 ms or more, and the newer three, so these runs can't show that p99 is no higher. Late answers lower a run's figure, by up to 1.8% for the older and 0.3% for the newer. In the second row one of its bidders was still trying its vector code, as described below, which flatters that ratio.

`steady` ran 76440c80 and b8a32ae7 side by side on four processors, which also has the price bounds and the clicks. From second 75 on, a bidder took 57.3–61.5 µs a request against 63.7–65.7 at 2,000 a second, and 39.3–43.0 against 42.2–46.0 at 10,000. That is 1.07 to 1.11 times as fast.

**`duel` sees less.** It gave 0.981 (0.958–1.002) over HTTP and 0.989 (0.980–1.008) over HTTPS with gzip, and 0.939 (0.930–0.950) without notices. It sends wins and losses on the same connections, so it gets nothing from the rule on losses. We did not trace the rest of the difference.

## Each change by itself

For the readers, one process loaded each build, and gave each 32 requests in turn. These are medians of the quietest of three passes, in ns to read a request.

| Change | Default workload | `field` | Public samples |
|---|---|---|---|
| JSON: places of 16 bits, and names found through their quote | 3,728 to 3,592 | 4,399 to 4,315 | 3,709 to 3,738 |
| A key's text scanned once, and usual category codes as one word | 3,676 to 3,389 | Not run | 3,738 to 3,585 |
| Protobuf: a tape in place of a tree | 3,244 to 2,224 | 3,829 to 2,668 | Not run |
| The keys, in protobuf | 2,252 to 1,998 | Not run | 2,743 to 2,610 |

| Change | Gain |
|---|---|
| The vector sweeps call `lanewise` with constant vectors | None in a lucky process. In one of our four runs, 76440c80 read in 7,031 ns and not 3,728. That fits a sweep that was compiled with no profile of its own, left garbage, and so lost its trial for good. The newer builds never did that. No test guards it, since the one that we had waits for the compiler |
| Known heads | Framing fell from 2.2% of the request thread to 0.8%, in one paired profile over HTTPS |
| One timer for a nap | Waiting fell from 2.7% to 2.5% in that profile, which is within its noise. It stays since a wait is now one system call and not two |
| Connections of losses wait out naps | The request thread took 39.4–40.1 µs against 40.8–41.6 at 2,000 a second, and 32.2–34.9 against 32.8–35.5 at 10,000, in `steady` with only that rule changed |

A known head is the bytes around the digits of `Content-Length`, with what they were read as. The comparison takes the same time wherever two heads differ, since a head holds a key. An exchange whose heads all differ, as by a trace id, gains nothing and pays for a comparison and a copy.

### Losses, and what that rule gives up

A connection is left out of naps after 64 losses and no win. A sender with one pool for both could then put a win on it, where a kill would find it still in the socket. So once a thread has seen both kinds on any one connection, it watches them all for the rest of its life. What remains is one nap, of up to 10 ms, once in each thread's life. Such a sender gains nothing. The played exchange has a pool for each kind, so `bench` does gain.

**We took this rule out again.** The time in which a kill can lose a win must be as short as the hardware allows, and 2 to 3% of the request thread does not buy an exception to that.

### Protobuf

With the study's rig that loads one bidder in both formats, a request in protobuf took **0.968 (0.955–0.984)** of the same in JSON, where 76440c80 took 1.063 (1.052–1.073). The aim was 0.8. Reading JSON is under a quarter of the request thread, and protobuf's readers share its rules, so 0.8 would need reading that costs almost nothing.

The unreleased tape skipped `source` and read `eids` on demand. We took neither, since a broken message there would no longer get 400. The tape spends effort for each value as the tree did, and keeps the rules for foreign extensions and hidden disclosures.

## What was not taken

| Idea | Figure | Why not |
|---|---|---|
| The one-pass reader that learns the bytes between values | It read 0 of 40 public samples itself, after 400 tries at each | It knows only the default workload's fields, and handed every sample to the general reader. To replace that, it would need all the readers' rules again. It was not timed, as it needs AVX-512 |
| [Loading a round's connections together](leaner-wire-fetch.patch) | 0.989 with it and the keys, against 0.996 with neither, over HTTPS | `duel` can't see it. The protobuf ratio and the paired profile were taken with it |
| Turns that end at 3 ms | Not run | It trades CPU for latency |
| Retiring connections in the warm-up | Not run | Its own estimate was under 1% |

`Gathering` makes a turn longer as its thread gets less busy, so any saving lengthens naps a little. That may be why the study's levers raised p99, which is reasoned and was not traced. The medians above moved by under 0.5 ms, both ways.

## Checks

`decisions` found no difference in 400,000 requests between 7e607506 and b8a32ae7, half of them damaged. [The probe](late-bids-probe.c) froze b8a32ae7 2,000 times, and none of 974,483 bids was late.

## What stands in the way

These are cycles a request over HTTPS with gzip, from one profile at 12,000 a second.

| Stage | [Bound](request-bounds.md) | Measured |
|---|---|---|
| The kernel's sends, receives, polls and naps | 20,700 | 47,600 |
| Inflating, of which 93% is inside libdeflate | 19,000 | 27,400 |
| TLS, of which 79% is inside BoringSSL | 1,500 | 15,600 |
| JSON | 3,700 | 18,900 |
| Matching, reserving, signing and answering | 3,500 | 18,700 |
| Framing, the loop and notices | 700 | 15,200 |
| Other threads | 500 | 24,800 |

The first three rows are 54% of the bidder, and are not our code. Over HTTP, loopback runs the client's receive path inside our send, which is 18% of the request thread. In our own code no method has over 1.3%. The links' thread takes 4% of a bidder, and its largest part is the wallet's review of its accounts, at a quarter of that. We changed neither it, nor TLS, nor gzip.

Reaching 1.35 in `bench` would take a further 18% off all processes. With JSON free of cost, the gain would be about 12%. The rest has to come from the ledger, from the compilers, or from fewer system calls for each request, which needs exchanges that multiplex.
