# Rules that can't be judged

Categories are now judged by the IAB's tables, as [category-tables.md](category-tables.md) tells. The rest holds.

Matching compares hashes, so a block that names a thing one way missed every other way of naming it. On `346d2d1` a beer ad (`1004`) passed a
`bcat` of alcohol (`1002`), an AMP cache's copy of a blocked site got bids, and so did `EL` when `GRC` was blocked. Each had been treated as "not equal, so allowed".
A block now has three answers, and "can't tell" is a no-bid. A request that states nothing is still bought: a missing country is not a disguised one.

## Categories

| Option | Result |
|---|---|
| Ask users to list every parent on the creative | What `346d2d1` did. Nothing checked it, and it fails the other way round too, when `bcat` names the child |
| Carry the IAB's tables of parents | Not built. There are eight more taxonomies, exchanges add their own, and we found no library that maintains them. It would be the way to win these bids back |
| Judge only taxonomy 1, whose codes show their parents | Chosen |

The code's shape decides, since requests send numeric codes with no `cattax` and `IAB` codes with one. The price is real: of the 40 public sample
requests that we hold, two have such a `bcat`, one with `cattax` and one with an exchange's own `BSW1`.

The same hole ran from a campaign's `blocked_categories` to a site described in another taxonomy, and from an unreadable country to the GDPR.

## Canada's vendor lists

The specification says Fibonacci ranges after a flag. The IAB's Java encoder writes the TCF's fixed ranges, and its own class for the specification's type puts a highest id first.
Our test had only that encoder as its oracle, so it agreed with our reader on the wrong thing. A string does not say which coding it has.

We first read all three and demanded that every reading which parsed give consent. That refused valid strings from the IAB's encoder, as a wrong reading often
parses: it takes both lists for one, and the trailing zeros for an empty second. Two demands made that rare. A Fibonacci-coded list must end at its last vendor, and a reading that
leaves room for the count of restrictions outranks one that does not. In `CanadaTest`'s 6,000 generated strings, none is taken for consent wrongly, and under 0.5% of the consents are missed.

## Damaged cells

Patterns for garbled text knew only Windows-1252. Now a text is encoded in each usual code page, and is garbled if those bytes are valid UTF-8.
Real text is sometimes valid by chance: `d’água` in Mac Roman is an Armenian letter, and `联通` in GBK is valid too. So a result that joins another script to a Latin word
does not count, and East Asian code pages count only for a character inside a Latin word.

## Durations and times

A creative whose VAST disagrees with its `duration` could have been refused. It is taken with a warning, and must fit at both lengths, because stored ones need that rule anyway.

`exp` says only that an ad *may* be shown that late. We count it against `end_time` and hours all the same, which costs the last minutes of a flight on such requests.

## The funnel

It said "No request has matched" after five seconds with no sampled match, though a thread samples about a dozen imps a second. That was false for 378 of 459 campaigns.
A larger sample would cost CPU on every bidder, and still miss some. The verdict now gives the last sampled match and its age, and says that it is a sample.
