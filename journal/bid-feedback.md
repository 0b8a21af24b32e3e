# Losses from later requests, and losses that are not final

## The problem

Google sends no `lurl`. It reports an auction's result in a later bid request, to any bidder, with a token of at most 64 bytes. With a six-hour window and 5% won, a campaign spends 99.5% of its budget if 99% of its losses are heard, and 19% if none are.

## The token

Bidders keep no record of a bid, and the feedback can reach another one, so the token must carry all that a loss needs. A notice URL's token is too long.
This one fits 64 characters with a signature of 64 bits. The exchange and the ledger's epoch are signed but not carried, so another exchange's token, or one from before a restore, fails.
A short signature is enough because the token can only free a bid's money, and never charges any.

## Which codes free money

A code that frees money wrongly can overspend, and one that does not only delays money. So the [list](../docs/billing-windows.md#losses-in-later-requests) names those that free, and an unknown code frees nothing.
Each was checked against an old public copy of Google's list, which ends at 139. The present list could not be reached. Code 83 looks like a filter, but an answer on Google's forum in 2025 says that the bid is in a winning mediation chain and may yet be shown.

## When wins follow losses

An exchange whose losses are not final has money freed and bid again before it bills, and the excess is written off. A setting alone would leave that to be found in the invoice.
So the books count each source's wins after losses, and stop freeing at 20 that are also over 1% of its wins.

Doubted losses are still remembered, in a set of their own. Otherwise no win could be seen to follow one, and trust would return by itself and be lost again, with write-offs each time.
Each shard judges alone, since shards share no log. The simulator's first model judged for the whole fleet, and so blamed correct books.
