# Saved time costs bids under short deadlines

An independent tester, which was a model, found it in [the new rule for overload](overload-in-time.md).

**How it showed.** `lab/measure/overload --https --gzip --connections 2400 --tmax 30` ran beside the default `default_tmax` of 80, so a bid had 18 ms. It measures the second and third second of an excess. These are medians and ranges of three runs on a crowded machine, with seeds 107317855 and, for 1.1, 376139437.

| Load | 1.05 | 1.1 | 1.2 | 1.6 |
|---|---|---|---|---|
| Bids, %: `cfa92099` | 59 (48–103) | 57 (41–84) | 67 (46–75) | 72 (72–74) |
| `ec0b13fa` | **29** (24–73) | **42** (24–47) | **30** (28–39) | 68 (43–79) |
| p99, ms: `cfa92099` | 27 | 17 | 13 | 1,080 |
| `ec0b13fa` | 19 | **38** | **44** | 14 |

No bid was late, and every win was on record. A control with a `tmax` of 80 did not finish. The earlier runs with that `tmax` kept 94% at a load of 1 and 70% at 1.3.

**The likely cause.** While a thread has saved time, it sheds only what may have waited for 45 ms. That age comes from `default_tmax`, since a request's own is not known until it is parsed. So the queue grows until requests miss their own deadline, and each is then parsed only to be declined. Saved time went from 0.5 s to 2 s. In the model of `SheddingTest`, at a load of 1.05 or 1.1, waits pass 20 ms for 1.7 s where they did for 0.4 s. The old build's bad half second was therefore mostly over before the measuring began.

**The fix.** A request that is read, and then declined for its deadline, counts as shedding. Once that takes a fifth of the time, the thread gives up its saved time and keeps a short queue, as in any heavy excess. So a few such requests change nothing, and there is no new constant.
We did not let one such request end the saved time, since one exchange with a short `tmax` would then take it from all. Going back to 0.5 s would give up what the longer time gains in a failover, and leave half a second of the fault.

**The test.** `SheddingTest.savedTimeKeepsNoQueueThatOutlastsShortDeadlines` has a deadline of 9 ms, at loads of 1.05 to 1.2. In its three seconds, bids were 5 to 18%, none, and 82 to 91% of capacity. Now they are 69 to 77%, and then 88 to 97%.

On a real bidder at a load of 1.1, in three runs each, bids rose from 16% (16–46) to 78% (63–86), and no bid was late.

**Our first try** counted every such request. A second reader, also a model, showed that those which never had any time, through a tiny `tmax` or a long way, then took the saved time from healthy ones: with half of that kind, its model shed 1.6% in place of 0.2%. Now they don't count, nor does one that waited for a profile. `RouterTest` has the first case. The real runs were made before this change.
