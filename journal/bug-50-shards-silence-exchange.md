# With several shards, the 1% rule silenced an exchange too soon

An independent tester, which was a model, showed it with `money_shards_silence_exchange`. One shard lost 12,000 bids, another had a win, and one bid followed. Ten minutes later the exchange got 1% of its bids.

## Cause

Each shard counted the bids since its own last win, and the bidder added those up.

## Fix

A shard that lists a source now gives the stamp of its last win, and up to 32 runs that say when its bids were made. The bidder finds the newest win by age, since shards' stamps differ, and leaves out each run that began before it.

The simulator's `SILENT_EXCHANGE` has an exchange with 100 bids after such a win, and one with 10,500. `RemovedRulesTest` restores the old sum, and the first is then silenced. The script passes.

We weighed having bidders pass wins on to the other shards. A bidder does not know which wins are new, so every permit would have had to list every healthy source.

## Cost

Runs are joined, so the rule may wait for some hundreds of bids more than 10,000. An election in one shard shifts the moment of the win by its length. Permits grow only while a source is listed and there are several shards.
