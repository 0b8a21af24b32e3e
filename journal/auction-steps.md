# The request as plain data, and the auction in steps

## The problem

Protobuf, caps and pricing are to come. All 21 classes of the request read their own JSON, a reservation wrote JSON, and the auction took the first funded match by listed price, which is wrong once anything lowers a price.
A new field of a bid had to be added to a token, its reader, its writer, and a copy from the token to the notice.

## Choices

- **A decoder fills the request.** What does not depend on the format, such as a banner's fallback size, stays with the data in `finish` methods. A page is still decoded only when a campaign asks, through `Page.Source`.
  To turn protobuf into JSON first (not built) would need no split, but would cost more than the reading itself.
- **A listed price is a ceiling.** `Ranking` gives out at once a match that bids its ceiling, which today all do, so it adds no search. One that bids less waits until no later ceiling can beat it. `RankingTest` checks that against a sort.
- **A token is a notice without an outcome.** Both are one `NoticeFields`, and `BidField` lists the fields in their order, so the token's reader and writer are loops. The bytes are as they were.

## What it cost

The product grew by about 450 lines, mostly imports and the parameters that say which object is filled.

`lab/measure/decisions` gave the builds before and after 400,000 generated, public and damaged requests, twice with different seeds, and none was decided differently.
`lab/measure/duel` on the default workload gave these multiples of `3ed93135`'s CPU for a request, on a machine that was busy with other work. The runs differ by more than the builds do.

| Seed | With the fixes to prices and markup | And with this split |
|---|---|---|
| 1 | 1.006 | 1.008 |
| 2 | 1.020 | 0.994 |
| 3 | 1.004 | 1.006 |

## What is left for whoever adds those features

- The ads' texts in the index are escaped for JSON when a campaign is indexed. Protobuf needs them unescaped, so its encoder needs templates of its own, or must undo the escapes.
- A campaign's creative is drawn before its price is set. If the price then misses that creative's floor, the campaign drops out, although another creative might have passed.
- A deal's agreed price still ranks as its campaign's listed price.
- A waiting match is allocated. That should be pooled once prices are really lowered.
- `Bid` is still a record with its own reader and writer, which `TokensTest` compares with the table's.

## Garbage that depends on the compiler

The bidder's `GarbageTest` failed once on a busy machine, with 28 bytes a request, and 72 more runs did not repeat it. With escape analysis off, two things allocate for each request. One was the metrics library's histogram, which `LatencyHistogram` replaced.
The other is the JDK's own slice of the `errno` segment, 40 bytes in each call to `recv` or `send`. The failure's figure fits that one, and we know no way to read `errno` safely without it.
