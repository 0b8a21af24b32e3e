# Models, and what factors cost

## The problem

A table of a million rows must reach 600 bidders, be swapped whole, be in backups, and delay no permit or cut.

## How it travels

| Option | Against |
|---|---|
| Inside each campaign's definition. Not built | A shared table is sent once for each campaign, and each campaign stops bidding while its new revision is indexed |
| As items of the definitions' feed. Not built | That feed is read in order, so an edit that follows a model would wait for all of it |
| A file that bidders fetch from elsewhere. Not built | Another server to run, and nothing in the backup |
| **In the first shard's log and snapshots, with a feed of its own** | Every ledger node, broker and bidder keeps the bytes, hence the limit of 96 MiB |

The upload reuses the pieces of large campaigns, and so their window. The feed shares its reader with the definitions. A broker serves one piece of 256 KiB for each request, out of what its turn's ration has left. `simulate --scenario MODELS --bidders 600` passed four seeds with tables of up to 1.3 MB, which shows that swaps are whole. A million rows have reached only four real bidders.

On a local cluster of four regions, sharing four busy processors, we replaced a table of a million rows (10 MB as stored) three times. Each took 18–23 s to store and 11 s more to reach the last region's bidder. Meanwhile all 3,685 requests got a bid, the price never went back, and 21 pauses each stopped that bidder's bids within 0.3 s.

The ledger stores text, as a dictionary for each column, since a bidder's keys are hashed with a secret of its own. A bidder keeps only a 64-bit hash for each row. Packing 44 bits of it with the factor would halve the memory, but give a wrong factor about every two months at a million look-ups a second.

An empty cell matches a missing value, and is no wildcard. A table that is grouped from the auction log then means what it says, and a look-up is one probe. That log also showed that requests have properties, such as `-`, which no campaign may target. A model takes any plain name.

## What factors cost

[Bounds on prices](price-bounds.md) have since removed most of this.

With modifiers, a model and `lowest_cost` on all 40,000 campaigns, `bench` spent twice as much in the request threads, and gave [64–69%](figures-at-0.4.0-beta.1.md#paced-prices) of the usual figure. The thread that applies new prices took under 1% of a core.

When factors lower every price, every match whose ceiling passes the best price must be read. [A patch](models-bounds.patch) first works out only each campaign's factors, sixteen campaigns at a time so that their cache misses overlap, and matches them in the order of those bounds.

| µs of CPU for `AuctionBenchmark.readAndBid` in a plain loop, two runs each on a busy machine | As it is | With the patch |
|---|---|---|
| No factors | 5.7, 6.0 | 6.7, 6.5 |
| `model=property+country` | 39.6, 40.2 | 20.6, 18.9 |
| `model=property+size` | 35.4, 37.5 | 38.2, 37.8 |

A model that is keyed by size or format gains nothing, since its bound is the table's highest factor. Looking up the imp's few sizes would mend that. The patch is not applied, since wrong answers come before speed, and the auction's tests have not been run with it.

Our first run of this benchmark showed almost no cost, and we nearly looked elsewhere. It took every campaign with a total budget to have spent it, which left few to rank. With a model it now funds them all.
