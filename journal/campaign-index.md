# The campaign index

The index is now made of rows, as [campaign-rows.md](campaign-rows.md) tells. Anchors, signatures, fingerprints and pairs are as described here.

## The problem

Find the dearest campaign that matches an imp and has money, among 40,000, in about 3 µs, and not much more among
400,000. Many dear, broad campaigns are out of money at any moment. An edited campaign doesn't bid until it is indexed
again, so one edit must be quick.

This file tells of the first design. [flat-index.md](flat-index.md) tells why its hash tables and linked objects were replaced, and
what took their place. Anchors, signatures, fingerprints and pairs are still as described here. [bounded-matching.md](bounded-matching.md) tells how
the cases under "Still slow" were mended, and how the funnel samples now.

## The shape

Each campaign is filed under the keys of one of its lists, the likely narrowest, in posting lists sorted by price. An imp
opens the lists of its own keys and merges them lazily, down to its floor. An entry is passed over, without touching the
campaign, if its bit in the bitmap of funded campaigns is clear or its 64-bit signature (format, size, country, device) doesn't fit.

| Considered, not built | Why not |
|---|---|
| A bitmap for each value, intersected | A no-bid reads every word of several bitmaps: 6,250 words each at 400,000. Numbering by price also means renumbering on an edit |
| A large index plus a small one of recent edits | Twice the look-ups, tombstones, and a background merge. Copying only the changed lists needs none of them |
| Ties by a random starting point | A campaign's share would depend on the gap before it. Tied candidates are gathered and drawn from instead |
| A dictionary of strings | One more look-up, and more to copy on an edit. Values are compared as 64-bit hashes instead. With a million targeted values and a hundred million seen, the odds of any false match are about 1 in 200,000 |

## What was measured

Reading plus the auction, in µs a request, on the default workload (`AuctionBenchmark`). Reading is about 3.7 of it. The
machine was shared, with load averages from 12 to 65, so only large differences mean anything.

| Design | Commit | 40,000 | 400,000 | Method |
|---|---|---|---|---|
| One list, and the signature | `32f874c` | 31 ± 2 | 201 ± 202 | JMH |
| The same, with bounded funnel samples | none | 40 ± 99 | 287 ± 273 | JMH |
| Plus fingerprints of a second list | `a2d5736` | 7.4 | 15.0 | Best of 14 passes |
| Pairs of property and segment, in place of fingerprints | none | 7.6 | 9.7 | Best of 14 passes |
| Both, as kept | `6c1dabf` | 10.0 | 11.0 | Thread CPU time, best of 10 passes, at a load average over 130 |

The first guess was that the signature would do. It failed because most narrow campaigns want a site *and* a segment. A
popular site lists hundreds of them, nearly all wanting some other segment, and each cost several cache misses to rule out.

We then suspected the funnel, which counted every match of a sampled imp. Bounding it gained nothing that showed, so it was not
the main cost. It stays bounded, since such a count grows with the index and would land on one request.

Fingerprints put short hashes of up to four segments in the posting itself, so the scan no longer leaves the list. But the
scan still grows with the index. Filing under (site, segment) pairs removes the scan, for a fifth more memory (74 against 62 MB
at 40,000, and 736 against 621 MB at 400,000, markup included). Pairs are limited to 64 a campaign, and a campaign with a long
site list would fall back to the first row, so fingerprints stay for those. An imp now touches under half a campaign on average, and
88% of those match.

One edit takes about 0.15 ms at 40,000 and 1 ms at 400,000. A full build of 40,000 takes 0.4–1.0 s of CPU, and of 400,000 about 7 s.

## Still slow

A campaign with a long site list *and* more than four segments passes both filters, and is checked in full whenever one of its
sites appears. So is a dear, funded campaign that only block lists, hours or exchanges rule out. The workload has few of either.

## The funnel

Bids are counted exactly. For "outbid" and "no money", the first 32 imps of each second on a thread are all sampled, and then the
odds halve after every four samples. (A second that follows a busy one now starts at lower odds.) So someone trying a campaign with `curl` sees exact counts, and the cost grows with the
logarithm of the rate. Within a sample, a list longer than 32 is read at a stride, and weighted. The price is that a very narrow
campaign's losses show up only after minutes of heavy traffic.
