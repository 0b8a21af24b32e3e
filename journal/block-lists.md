# Lists that block what was meant

`*.bad.example`, two domains in one entry, a zero-width space and `bücher.example` were all saved, and blocked nothing.
Matching compares hashes, so any difference in spelling was a silent miss.

## Where to clean an entry

- **On saving** (not built) was the obvious place. But stored lists would need a migration, or a second reader in the
  bidder, and an export would no longer import as unchanged.
- **On reading** is what we built. Lists stay as written, and `campaign/meaning` says what an entry stands for. The
  bidder, the API's checks and the request reader all call it, so they can't disagree.

A write is refused only for flaws that the stored campaign lacks. Checking the whole campaign would have let one old `#N/A`
refuse a spreadsheet of budget cuts, because an export carries every column.

## A wrong first version

We split entries at spaces. Rereading it, we saw that a stored `Bad TV` became `bad` and `tv`, and `tv` is the parent of
every `.tv` domain; and that a bundle sent with a space, which used to match itself, now matched nothing. Bare words are
now dropped from a split, and such an entry matches only itself.

## International names

`java.net.IDN` follows IDNA 2003, which maps `straße` to `strasse`, another domain than the one that browsers and exchanges
use. ICU4J follows UTS 46. It adds 15 MB to the archive, and we took that over a block that misses.

## The bid path

The scan for the end of a host now finds the first byte that can't be in one, eight bytes at a time, where it used to look for
`/ : ? #`. If the name ends there in an ordinary way it is hashed as before. Anything else goes to the parser, which
allocates, so a request could hold only 16 KiB of such list entries. [bounded-matching.md](bounded-matching.md) tells what replaced that limit.

`AuctionBenchmark` at 40,000 campaigns, on 32 cores with a load average near 35. Under JMH one build's best iterations ranged from
5.2 to 6.5 µs, too wide to show 5%. So both builds ran in one JVM, in alternating rounds, and these are the medians of
thread CPU time in two such runs.

| | Before | First version | Before | Now |
|---|---|---|---|---|
| `readAndBid`, µs | 4.90, 5.06 | 5.02, 5.22 | 5.79, 6.14 | 5.79, 6.13 |
| `build`, ms | 273, 274 | 403, 413 | 323, 320 | 482, 454 |

The first version's profile showed a regular expression for category codes and the piecewise digest of `crid` as the
largest new costs of a build. They became a set and one call, which gained little: indexing still takes about 45% longer than before.

## Creatives

- **`secure`.** Any `http://` in the markup would have been the simple rule, but nearly all VAST has one in a namespace, and
  a click may lead to one. Markup is parsed with jsoup, only if it may hold such a URL. We take such a creative and keep it
  off secure pages, since it is good everywhere else.
- **`crid`** is the user's id and a digest of the ad. The campaign's id alone (not built) would leave an edited ad under a
  `crid` that an exchange has approved and cached. The campaign is in the digest too, so that one advertiser's rejection
  can't reach another's copy. The price is a review for each campaign that shares an ad.
- **`bcat` in other taxonomies** compared only equal codes, since their parents are in tables that we don't carry. It now [gets no bid](unjudged-rules.md).
