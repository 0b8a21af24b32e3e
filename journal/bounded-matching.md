# Bounding the work of one request

The shortlist and the layered exclusions have been replaced, as [campaign-rows.md](campaign-rows.md) tells. The sieve, the allowances and the clock hold.

## The problem

Every limit was on one list, and the costs multiplied. We wrote the worst requests that we could think of as `CostlyRequest`, and most were worse than the four that had been reported.
The usual request was meant to get cheaper too. **It did not:** it is 7–10% dearer on the default workload, about 0.1 µs, and level on `field`.

These are medians in µs for reading and answering, in one warm thread on an AMD EPYC, over the default 40,000 campaigns. Each is one run. Before is `1972660` and after is `4e3924a`.

| Request | Before | After | Cause |
|---|---|---|---|
| Plain | 1.7 | 1.7 | |
| 50 URLs in `badv` or `bapp` | 420 | 6, or 18–20 when first seen | Regular expressions |
| A percent-encoded page | 18 | 2.0 | The same |
| 3,000 dearer campaigns that fail one rule | 117–304 | 5–10 | The rules of each were read |
| 3,000 for another exchange | 428 | 2.4 | The exchange was no anchor |
| 128 imps and 5,000 segments | 4,300,000 | 590 | Look-ups for each imp, and a quadratic sample for the funnel |
| The same, and nothing fits | 9,700,000 | 3,400, cut short | |
| 128 imps that share 1,000 deals | 5,700,000 | 2,500, cut short | Imps × deals × campaigns |
| A city of 40,000 `Σ` and `İ` | 10,200,000 | 620 | `String.toLowerCase` is quadratic on them |
| `bcat` given 50,000 times | 3,300,000 | 1,100, no bid | Our own check of the list ran after each |
| 40,000 international `wadomain` names | 149,000 | 780, no bid | |
| The worst that is left: 190,000 foreign languages | 14,800 | 4,400, no bid | |

A real one-thread bidder at 20,000 requests a second took 18–20 µs of CPU for the plain request, 21–22 with 50 URLs, and 26–29 with the 3,000 campaigns (16, 22 and 19–26 in another run). `346d2d1` could not keep up
with either. With 400 popular segments at 200 a second, its p99 was 64–72 ms, and is now 2.6–3.5, where that of the plain request is 1.7–2.9. The first request of a rare kind runs in the interpreter, and took up to 17 ms.

## Reading: one allowance, not many limits

A limit on each list does not stop a field that is repeated, and each new field would need its own. So the reader spends from one allowance for every field, item and eight bytes, and more before
it parses an address. It is a count and not a clock, so the same body always gets the same answer.

Addresses are now parsed by hand, which also took the indexing of 500 lists of 5,000 URLs from 14.5 s to 1.0. On 400,000 random strings the old and new parsers differed only on malformed ones, such as
a host with a bad port. That still left 300 ns for a URL. A second parser on bytes would have been quicker for URLs never seen before, but would state every rule twice, so a thread remembers 8,192 results instead.

## Matching: the index is read once

A request's imps share one shortlist, which grows as far as some imp needs. How the lists are merged into it was built twice.

| Merge | Default, 40,000 | Default, 400,000 | `field`, 40,000 | `field`, 400,000 |
|---|---|---|---|---|
| Postings of one word, marked in a bitmap in price order, a band at a time (`b200d1f`, with a tighter scan) | 1.13–1.22 | 1.46 | 1.13–1.16 | 1.27, in separate JVMs |
| A heap of the lists' heads, with price and signature in the posting (`651e409`) | 1.12–1.15 | 1.15 | 0.92 | 1.04 |
| The same, testing the signature before the fingerprints (kept) | 1.07 | 1.10 | 0.98 | 1.01 |

Each is the auction's time over that of the index before, which took 1.2–2.3 µs with the response. Both builds ran in one JVM, in alternating batches of 8,000 fresh requests, with 32 KB of other memory touched between requests.
Separate runs moved by 40% and showed nothing.

We expected the bitmap to win, as its cost for a posting does not grow with the number of lists. Counters showed why it lost. A usual request has 2.3 lists and needs 4 campaigns from them, but marked 11 to 63, and then
missed the cache to learn their prices. The heap costs more for each posting of a request with thousands of lists, but the clock bounds that.

| Also tried, not committed | Result |
|---|---|
| Fetch a campaign's rules and texts at once | No gain, as once before |
| Fetch the first 192 postings of each list at the start | No gain on the default, 4% dearer on `field` |
| A larger first band for the bitmap | 2% cheaper on the default, 14% dearer on `field` |

What is left is two cache misses in a row for the directory and the lists (a fifth), and the scan past campaigns without money (a fifth). Remembering where each list's first funded campaign is would spare that scan, but
any campaign's new money would void it. It was not built.

## Rules as bitmaps

Combining bitmaps for every request would cost more than the usual request's 0.06 rejected campaigns. So the sieve waits until about as much has been spent on candidates as it costs, and then takes whole sets out of a copy of the
funded bitmap: those that block the site, need consent, lack a category, and so on, and those that are idle for the whole minute. It only removes campaigns that their rules would turn down, and the rules still judge the rest.

The sets are over slots and not over places in the price order. That costs about a nanosecond for each posting that is passed over, so 10,000 such campaigns would still show. In return a new price leaves
them alone: repricing 500 campaigns that each block 5,000 URLs takes 0.4 ms, and one campaign about 11 µs. All 40,000, in ten batches, take 98 ms and make 67 MB of arrays. Only keys that rule out eight or more campaigns are filed.

## The clock

A usual request must not depend on the clock, or a cold or descheduled thread would drop it. So work is counted, and the clock is read only after some hundreds of usual requests' worth. The funnel's sample now comes after
all the auctions, so that it can't cost a bid, and picks campaigns by slot, so that one in several lists counts once without a search.

One campaign's match is not interrupted. With 100 creatives of 100 sizes against 1,000 formats, that could take some milliseconds; we did not measure it.
