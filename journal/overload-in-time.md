# An overloaded thread answers in time again

This changes [the rule for overload](overload-slope.md) in three ways. A thread withholds later, keeps a heavy excess to a short queue, and saves more time for a swell. Handshakes and the cost of a refusal are as they were.

All figures are from four vCPUs of a 32-vCPU EPYC whose load was 40 to 90. One thread's capacity over HTTPS moved between 24,000 and 42,000 a second within minutes, so only large differences count. "Before" is `cfa92099`.

## The bug

The project's own benchmarks found it. At 1.6 times capacity over HTTPS the p99 was 878 ms, where 76440c80 had 4.5. The thread withheld answers once refusals took 56% of a second, and with a real refusal at half of an answer, that load takes 60%. `SheddingTest` had been loosened from 2.3 times capacity to 1.9 along with that rule.

If a refusal costs 0.375 of an answer, answering all of 2.3 times leaves 22% of the time for bids. So no rule both does that and keeps two fifths for bids. **We gave up the two fifths,** since the brief asks for an answer in time and lets bids fall as the arithmetic requires. Shedding now counts towards a hold only in turns that it fills to over four fifths.
We did not simply raise 56% to 80%, since a hopeless load would then go on for 0.8 s. It is caught in 0.53 s. With real costs, bids are under two fifths only from about 1.6 to 1.9 times capacity.

| `SheddingTest` requires | 76440c80 | Before | Now |
|---|---|---|---|
| All answered, with a refusal at 0.375, up to | 2.3 times | 1.9 | **2.3** |
| The same with a refusal at 0.55, also after a hold | | | 1.6 |
| Time for bids in every second, at any load | None | 40% | **19%** |
| The same in the first second of a sudden 2 and 2.2 times | None | 40% | 39% and 27%, as answering all leaves |
| The same at 2.5 and 3 times | None | 40% | 40% |

The cases for 2 and 2.3 times, and the one with dear refusals, failed before.

## The short queue

We switched a turn's quota in one process, 20 times each in random order, at 1.5 times capacity.

| Quota | Mean bids, % | p99 in ms: mean, worst |
|---|---|---|
| 256 | 51 | 14.4, 39 |
| **64** | 56 | 9.1, 14 |
| 76440c80, in another process | 64 | 13.3, 30 |

The gain in bids is within the noise, and that in the tail is not. A short quota needs memory, which once made shedding stick to a client that waits for its answers. So it lasts 0.2 s, only a queue of over 256 renews it, and it does not apply to a queue of over 192 that stands.
A waiting client with 240 connections is still served in full from the first turn after a burst. One with 65 to 192 is now shed for up to 0.2 s.

**A wrong first try** (`da66d762`) used the short quota whenever saved time was gone, and had shedding spend that time twenty times as fast. It passed the model of `SheddingTest`. But three of 14 real failovers had a second that lost over 40%, and none of 14 with the old rule had. The host slowed in at least one of them, and the old rule later had such a second too.
We then gave a scratch model random arrivals, swells of 10%, and other threads that take 12% of the processor in slices of about 1 ms, and sometimes 15. A slice overflows a queue of 64, the thread refuses all of it, and then it idles.

| % shed in that model, in 6 s at a load of | 0.9 | 0.95 | 1 | 1.05 | 1.1 | 1.3 | Over 15 ms at 1, % |
|---|---|---|---|---|---|---|---|
| No saved time | 4.4 | 6.2 | 8.9 | 13.5 | 19.4 | 44 | 5 |
| Before: 0.5 s | 0.3 | 1.7 | 6.1 | 12.2 | 18.8 | 44 | 34 |
| The first try | 0.2 | 1.4 | 6.1 | 13.5 | 20.2 | 45 | 41 |
| **2 s, and short only while shedding takes a fifth of the time** | 0.2 | 1.1 | 4.4 | 11.3 | 18.4 | 45 | 49 |
| Never clear the queue | 0.2 | 1.1 | 3.5 | 9.1 | 16.8 | 43 | 61 |

So the rule that works off a swell buys bids with waiting. It makes no answer late by itself, as its queue ends at 45 ms, but it leaves less room for a stall. We did not repeat the comparison on starved hosts that first put it under suspicion.

## Results

These are medians and ranges of three runs of `lab/measure/overload --https --gzip --connections 2400`, with the builds in random order and seed 857322036. No bid of 1.17 M was late, and every win was on record.

| Load | 1 | 1.3 | 1.6 | 2 | 3 |
|---|---|---|---|---|---|
| Bids, %: 76440c80 | 86 (85–96) | 77 (61–81) | 37 (16–57) | 54 (17–65) | 69 (65–82) |
| Before | 61 (58–86) | 64 (44–67) | 80 (65–85) | 78 (72–85) | 73 (69–76) |
| Now | 94 (59–100) | 70 (64–100) | 42 (40–65) | 89 (74–92) | 85 (85–106) |
| p99, ms: 76440c80 | 4.7 (4.1–26) | 5.1 (4.4–8) | 231 (6–1,802) | 1,034 | 1,713 |
| Before | 21 (14–23) | 1,442 (17–2,000) | 880 (12–931) | 1,054 | 1,138 |
| Now | **44** (10–44) | 13 (10–19) | 12 (12–**953**) | 1,148 | 926 |
| Late no-bids, %: 76440c80 | 0 | 0 | 1.2 (0–2.9) | 2.8 | 2.1 |
| Before | 0 | 1.9 (0–4.1) | 0.7 (0–0.9) | 0.5 | 0.3 |
| Now | 0 | 0 | 0 (0–**0.6**) | **2.6** | 0.4 |

**The costs** are half of the bids at 1.6 times, a longer wait in the first 2 s of a load that just fills the thread, and more late no-bids at twice capacity, where the thread keeps trying to answer all.

## A lost region

One bidder with all its threads on one processor was set to 60% busy, and got half as many requests again on about 550 new TLS connections. The generator was that of the [earlier trials](overload-slope.md#where-a-failovers-seconds-go), but with one bidder and no election. The rules took turns in one process.

| % lost: mean, median and range | Trials | First second | Second | Third | Fifth to seventh |
|---|---|---|---|---|---|
| Before | 8 | 16 | 7.1, 0.4 (0.1–51) | 1.0, 0 (0–8.3) | 0.8, 0 (0–6.3) |
| **Now** | 8 | 15 | 2.5, 2.4 (0–6.4) | 1.2, 0.3 (0–4.8) | 0 in all |
| Now, with no saved time | 4 | 18 | 7.6, 4.9 (0–20) | 5.8, 7.3 (0–8.6) | 2.7, 1.2 (0–8.2) |

The old rule also met the targets in seven trials of eight, so **this does not show that the new one mended the 14 to 34%** of the earlier trials. Those had an election too, on a machine that they filled. The new rule's trials happened to be busier, at 63% against 57% before the move. Four fifths of what they lost in the second second had found no connection yet, and was not shed.

| A handshake with a P-256 key | µs |
|---|---|
| The limit: two X25519 operations and a signature, by `openssl speed` | 78 |
| BoringSSL's answer to a hello, in a warm loop. Making the session and giving it its key is 2 of that | 124–171 |
| The accepting and the handshake thread together, beside a busy request thread | 260–320 |
| The same with our generator's first hello | 330–590 |

This machine's OpenSSL is set to offer a P-384 share first. That takes the generator about a millisecond, and the bidder then asks it for X25519, which is a second round trip. That is why the generator opened only 210 to 530 connections a second, which we had not explained. A copy that offers X25519 first opened all of them in the first second in most trials. The table of losses is from the unchanged generator.
With the faster one, about half of the trials had a hello wait 0.5 s, so that handshakes [took their full share](bug-full-bidder-loses-https-wins.md). Those shed up to 12% in the first second, where the others shed nothing. The second second then lost a median of 0.4% before, and 0% with the first try.

Cold code is a small part. The interpreter had half of the accepting thread's samples, which is under 1% of the processor. A fresh bidder's first failover discarded eight small compiled methods, and not the auction. The compilers' 3 to 9% went to code that had just become warm, as before the move.

## What stands in the way

- **A refusal costs about half of an answer.** It took 16 µs where an answer took 33 to 40. By `perf`, 62% is the kernel, with no function over 4%, 12% BoringSSL, and 17% Java. A refusal that cost our own code nothing would still be 0.35, so we changed nothing.
- **1.6 times is therefore near the edge.** A host that slows by a fifth makes it 1.9, and the thread withholds, as in one run of three. 76440c80 had late no-bids in two.
- **The ninth tenth of a processor.** Half again of 60% and 550 handshakes fill the first two seconds, and a twentieth too much sheds a tenth. The model's last row shows that no rule for the queue can save much more than two points of that.
