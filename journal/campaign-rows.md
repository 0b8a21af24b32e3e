# Campaigns as rows, and what matching waits for

A campaign is one row in a large `long[]` page, with its revision, flight, rules and the templates of its answers. Its price is in its postings, and its money
is a row of the wallet. The index has no object for a campaign, a bid makes no garbage, and an edit of a flight changes three words.

**Matching did not get much faster.** It is about a tenth cheaper and still three times its bound, and the bidder's live memory hardly fell. This entry says why.

## The problem and the bound

On `8187283` matching took 8,900 to 10,700 cycles a request, against a bound of 2,700 that allows 2.5 dependent cache misses of 600. Reserving took 3,000 against 300.
The profile showed a chain of misses: directory, postings, their details, the array of campaigns, the campaign, its rules, the wallet's array, the slice, the listing, the text and the funnel's count.

The chain is now directory, postings, row, and the wallet's row. The last two are paid once for each candidate, and there are 0.8 to 1.8 of those a request and not 0.4,
most likely because campaigns without money are matched in order to count their demand. That makes about four dependent misses. On our busy host each took 1,000 to 1,300 cycles, so **the bound for this
design is about 4,500 cycles there**, before any instruction. Java has no prefetch, and a load that misses holds up all that is 450 instructions behind it. So misses can overlap each other, but not other work.

## What each change gained

These are cycles a request for matching, from `lab/measure/profile` on the default workload, with the variants side by side on one processor. The host's load average was 30 to 170 on
32 processors. Each figure is scaled to 40,000 cycles of the kernel's receiving and sending in the same process. Only figures in one row compare, each is one run, and under 500 is noise.

| Change | Without | With | Kept |
|---|---|---|---|
| Rows, and postings that hold the row's address (`1bf0819b`) | 9,900 | 10,400 | Yes, for the edits and for what follows |
| A hint in the directory of where a list's first funded posting was, so that its lines are read at once | 12,500 | 10,800 | Yes |
| Reading 16 lines of a candidate's row at once | 10,800 | 9,500 | Yes |
| Two postings a bucket, and not four | 9,400 | 8,400 | Yes |
| One posting a bucket | 8,400 | 8,400 | No |
| Probing into a register, and four lines of details and not two | 10,600 | 8,800 | Yes |
| Eight lines of details | 8,800 | 8,500 | Yes |

All but the first are in `b4f44e1a`. They add up to far more than the whole, which shows how noisy the runs were, and that the first version had put some costs in. Side by side with `8187283`, unscaled:

| Cycles a request | Bound | `8187283` | `a41a4f01` |
|---|---|---|---|
| Matching | 2,700 | 8,870 | 8,040 |
| Reserving | 300 | 3,180 | 2,780 |
| Signing | 300 | 1,520 | 1,200 |
| Writing the answer | 200 | 950 | 690 |

The auction alone, with its answer but no wallet or token, was also timed with both builds in one JVM. They took turns of 2,000 requests, with 16 KB of other memory touched between requests.
These are the medians of 50 turns' ratios to `8187283`, which took 2.8 to 3.6 µs. Both builds made the same number of bids in every run.

| Campaigns | As `AuctionBenchmark` funds them | With seven eighths of those spent too |
|---|---|---|
| Default, 40,000 | 0.86 | 0.89 |
| Default, 400,000 | 0.92 | 0.95 |
| `field`, 40,000 | 0.95 | 0.99 |

Requests of 128 imps with thousands of keys take up to twice as long as before (2 ms), since each imp now merges the lists by itself. They still get all their bids.

## Wrong guesses

- **That removing the objects would be the gain.** A campaign's objects had been allocated together, so they cost one or two misses and not four.
- **That a bucket's other keys were harmless.** The first version moved the key's tag out of the scanned word. Counters then showed nine postings of other keys a request, each going through the heap.
- **That the directory's probes overlapped.** Each stored its key at a place that depended on the last probe. We believe that later loads waited for those stores, but had no hardware counters to show it.
- **That rows would be smaller than objects.** They were the same size, since markup is most of both.

## Not built

| Option | Why not |
|---|---|
| Money in the campaign's own row | The wallet's rows are by account, and outlive a revision. Its look-up starts beside the row's instead, which hides one of its two misses |
| Taking spent campaigns out of the postings | Money comes and goes too often, and each return would wait for the indexer |
| Exact keys in the directory | It would be 3.7 MB and not 1.2, and always miss |
| Pages off the heap | Freeing one would need a protocol with every bidding thread. On the heap, a page of 4 MB is a region that G1 never copies |

## Edits

Rows alone did not quiet the collector. An edit of 40,000 end times still decoded every campaign, which made about 350 MB of garbage, and each new page could start a marking cycle: 16 pauses in 8 s.
Now a digest tells the indexer that only the flight or the price differs, and it changes the row in place (`a41a4f01`). The revision is written last and read first, so no bid names a new revision under an old flight.
An edit of every campaign's targeting or creatives still writes new rows and makes that garbage, and an edit of every price files the postings anew.

**The tail still misses its 5 ms.** On a separate 8-vCPU machine at 17,500 requests a second, one run through both edits had a p99 of 51 ms in its worst second. The edit of end times
left four pauses of 3 to 6 ms. But the edit of prices brought on six collections, among them a mixed one of 48 ms that was left over from loading, and another of 15 ms followed. So what remains is G1's
handling of the heap as a whole. ZGC is the next thing to measure, now that a request makes no garbage.

Exclusions are now one table, found when edits pause or every 10 s. Campaigns that have changed since are simply not sifted.

## Memory

The index of 400,000 campaigns takes 479 MB, and took 585. Rows alone gave 569, and the rest comes from storing once the runs of text that a campaign's creatives share.
A whole bidder with 41,000 campaigns still had 93 MB live against 96. The wallet's rows, the last page's free space and the category tables took up the gain.

## Tokens and answers

A token's numbers take one store each, whatever their length, and it is signed and verified in reused buffers. Its bytes are as before, which a test checks against the wire's writer and the JDK's `Mac`.

HMAC does not start from saved states. The JDK can restore a digest's state only by cloning it, which makes garbage, or through its internal classes. All of SHA-256's compression is 420 cycles a request, and
saved states would spare two of its five blocks, or 0.2% of a request. So the pads are hashed each time.

A native ad's assets are templates too, escaped twice when they are indexed, and the billing URL is copied from the answer's own `burl`.
