# A flood of repeats kept new wins unread, and a kill lost them

**Found by** an independent tester, a model. In `stress_repeats_lose_other_shards_wins`, three kills lost 39 of 1,774 new wins, which had been sent up to 0.2 s before.

**Cause.** With 5,000 notices of one shard in memory, and nine in ten of them repeats, the bidder left *every* connection of notices unread. Once there was room, a connection with one win took its turn behind all those of the flood.

**Options.**

| Option | Outcome |
|---|---|
| Hold a connection back if its next notice is for the full shard | Not built alone. An exchange's connections carry all shards, and the flooded shard's new wins would still wait |
| Tell repeats by a cache of recent bids | Not built. An exchange that replays an hour's log repeats nothing that the cache has seen |
| **Hold back only those that bring the flooded shard's notices in bulk** | Chosen |

**Fix.** A connection floods if its last read had such a notice, and either filled its 16 KB or left 256 requests unanswered. Those wait in a queue of their own, from which one at a time joins the others. Light senders alone could keep 5,000 in memory for ever, so a flooder that has had all its answers is read anyway, one every 20 ms. All senders wait from 80,000.

**Tests.** `HttpListenerTest.aFloodWaitsInItsSocketAndALightSenderOfTheSameRequestsDoesNot`. Its first version hung over TLS, where a full read can end inside a record and give no request. The script lost 0 of 1,776.

**Cost.** A flood that comes on very many light connections can take 80,000 places and not 5,000, so new wins queue longer behind it, and losses are shed.

**Left open.** A new win waits if it comes on a flooding connection. At 180,000 notices of one shard, which takes a full or stalled disk, all senders still wait.
