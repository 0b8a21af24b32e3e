# Idle money was not called back for another shard's large impression

**Found by** an independent tester, which was a model, with `money_large_impression_starves_across_shards`.

**How it showed.** An unspent order of $100 on two shards made no bid of $97 in 45 s, while $10.24 lay in standing bids.

**Cause.** A shard calls idle money back once it has little free. No round was due while all the free money together was below the bid, so the other shard kept its free money, and learned nothing.

**Fix.** A balance now says what is leased and unbid. A round is due when a shard's least useful bid fits the free and the leased money together. That takes the others' free money away, and they call theirs back.

This would have made a second fault worse, which we saw by reading. Of two shards that both wanted money, the one with more got all of it in one lump, even for a bid that it could not pay for. Now a shard whose bid the free money covers comes first.

**Tests.** `GroupTest.aLargeBidTakesTheOtherShardsFreeMoneySoThatTheyCallBackWhatLiesIdle` and `aBidThatNoMoneyPaysForKeepsNoneFromASmallerOne`.

**Cost.** More rounds while such a bid is wanted. It is only policy, so it waits for no format.
