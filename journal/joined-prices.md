# The books guessed prices from costs

## The problem

A screen's price and its multiplier can come in separate notices. The books joined them by scaling the first notice's cost, which failed in two ways:

- **It rounded twice.** `record_check.py` saw 2 of 32,548 wins cost up to 2 nano-dollars more than their bills. Its rule for that was only advisory.
- **A doubted price was not scaled at all,** so five impressions were charged as ten. The books could not tell whether such a cost already held a multiplier, and [scaling it anyway](bug-unpriced-win-drops-multiplier.md) would have been wrong for older wins.

Charging a stated zero made the second matter more. A doubted zero would have dropped a later multiplier, and the real price would then have been charged for all the impressions reserved.

## What we chose

A notice that has a price and lacks its multiplier carries that price and the bid's rate, as a `StatedPrice`. The books keep it with the win, and work the cost out by `Conversion.costNanos`, as a bidder does for a whole notice. Its presence also says that the notice had no multiplier, which is what the second fault needed.

| Question | Answer |
|---|---|
| Which notices carry it? | Only those of bids that ask for a multiplier. If every correctable win did, a believable zero would lose its one-byte note, and an exchange can send those for every win. |
| Who decides that the shard can store it? | The bid, by a flag in its token. The bidder that takes the notice used to decide such things from the format that it had heard. But one that starts during an outage has heard none, and would spool its notices without their prices. |
| Why not take the rate from the later notice? | Then every unpriced notice would have to carry it, and one that an older build had spooled would not. |

`NoticeUrls` no longer asks for the format at all.

## Cost

Two bytes in the token of a bid with a multiplier, and about 12 in such a notice, its row and its note. The scaling remains for bids from before the upgrade, whose prices nobody kept.

## Tests

`MultiplierTest.aDoubtedPriceIsForALaterMultiplier` was an expected failure. `aPriceAndAMultiplierThatComeApartAreRoundedOnceInEitherOrder` holds 400 random wins to exact arithmetic. The simulator's `MULTIPLIERS` now sends the two figures apart, and has a mutant for each fault. It bills 0.7 impressions there, because its earlier half could never show a second rounding: dividing a rounded-up amount by a whole number and rounding up again gives the same as rounding once. The checkers' rule "rounded once" is binding.

## Tried by another

A model that had not written the fix read it, and found no fault. It ran the unit tests again once [every zero was doubted](bug-zero-price-charged-at-bid.md#tried-by-another), which sends more wins down this path. It did not try two pairs of price keys on real processes.
