# Three ways in which a store counted as whole

All three were known and left open. A fourth, a cap that grows, has [its own entry](second-feed.md).

## Another program's key hid a lost profile

**Problem.** The loss check compared the server's number of keys with the profiles written, and passed over a surplus. So each foreign key hid one deleted profile, and a user with a full cap got bids again (`users_foreign_key_hides_loss`).

| Option | Verdict |
|---|---|
| Rebuild on a surplus | The keys stay, so one rebuild follows another. That is why a surplus was passed over. |
| Count the foreign keys once, and allow for them | Any program that adds and deletes keys makes the allowance wrong, and only a scan of the whole store can mend it. |
| Keep profiles in hashes, which count themselves | Exact, but it needs a new prefix, a rebuild of every store and another look-up command. |
| **Refuse the store while it has a surplus** | It starts no rebuild, and ends by itself when the keys go. The manual already said to keep no other keys there. |

**Wrong guess.** A refusal of the surplus looked like the whole fix. But the script sets its key and deletes a profile within a millisecond, so no count ever sees a surplus. The sweep, which scans 500 keys before each seal, now looks at the keys that it used to skip. A stranger under a count that is right proves a loss.

**What is left.** If a first foreign key comes and a profile goes between two counts, about 0.2 s apart, the loss shows only when the sweep reaches that key. By arithmetic that is under a second for 2,000 profiles and up to nine hours for 100 million.
In a cluster, keys outside our 256 slots are in no count, and are left alone.

`users_store_restart_stops_bidder` made its store slow to load with two million foreign keys. It now uses `key-load-delay`.

## An erased win stayed under its other ids

**Problem.** Only an erased user's links lead to their wins under other ids. The links could be lost in three ways before they had been followed to the end.

1. The profile was lost. A rebuild wrote over the other profiles, and could name only the wins that it read. **Now a store that has lost keys is emptied first.** That was [once rejected](bug-lost-profile-keeps-erased-win.md) because a cap could count wins past `win_retention`, which the next section ends.
2. The node died in a cluster's batch. Erased users were last in the list of writes, but the list was then sorted into buckets. **Now the other ids are pruned in a step of their own,** which is answered before any link is deleted. When two ids of one win are erased together, that step leaves each the entries that its own erasure takes, or both could lose their links while a third id's server missed the write.
3. One server of a cluster went back, by a failover or an old dump, to before the pruning, while the erased profile stayed erased. Nobody had listed this one. **Now every bucket notes each pruning,** and a store whose buckets disagree is emptied and rebuilt.

For the third we first thought of rebuilding whenever buckets disagree on the number of erasures. At one erasure a second, a good share of ordinary failovers would then cost hours. Only an erasure that follows links writes the mark.
Keeping the links in the erased profile would need no rebuild, but would keep what the user asked us to forget.

**Cost.** A rebuild starts with a scan that deletes, where it had a scan that counted. Neither was timed. Wins that a restore lost used to survive in the profiles that were not deleted. Now they go with the rest, as they do in a flush.
The recount for stores of releases before 0.3.0-beta.3 is deleted, and such a store is rebuilt.

## A retention below a cap

**Problem.** `win_retention` could be shorter than a `per`, and the runbook advised lowering it. The cap held until the next rebuild.

A write that lengthens a cap beyond the retention now gets 400. One that lengthens nothing passes, since a cut must be valid on any stored campaign.
The other direction can't be refused at the source: `config check` does not know the campaigns, and a ledger node that refused to start over its file would turn a full disk into an outage. We weighed having the replicas vote for a higher retention, but a cap that is written during the vote would slip through.
So the check is where the harm would be done. Before a shard expires wins it looks at its caps, keeps what the longest counts, and logs that campaign. With a retention of 30 days or more it looks at nothing.

**What is left.** Wins that expired before a cap was lengthened are gone, even if the retention was raised just before.

## Tests

`LostKeysTest` on a real server and a real cluster, `FeederFaultsTest.anErasedWinLeavesEveryOtherIdWhicheverServerMissesTheBatch`, `CapLengthsTest` and `ShardBooksTest.aRetentionBelowACapExpiresNoWinThatTheCapCounts`.
With the refusal, the pruning and the kept retention taken out of a copy, their tests failed. `CapLengthsTest` and the test of emptying were not run against such a copy.

## Tried by another

A model that had not written the fix put a string, and then a hash, into a running store. Capped bids stopped, and `/readyz` named the cause. It then deleted profiles before it took the foreign key away. Bids came back within 8 s, and none passed a cap or a block. `users_foreign_key_hides_loss` passes.
A `per` above the retention got 400 in a campaign's `PUT` and `PATCH`, an import, an order and an advertiser, and one equal to it was taken. [The second feed's entry](second-feed.md#tried-by-another) has the runs with erasures and lost keys.

**Not tried:** a cluster, and a retention that is lowered below a stored cap.
