# A node that left the ledger exited while it was still needed

**Found by** independent testers, which were models (`ledger_leaving_node_exits_too_soon`, `ops_removed_node_exits_and_stops_bids`, `ledger_returning_name_exits`), and by CI, where `LedgerTest.aMemberIsRemovedOnlyIfAMajorityOfTheRestAnswers` failed now and then.

**How it showed.** A removed node exited with status 70 about 2 s after it had left its first shard. With another member down, the other shards lost their leaders, or bids stopped for 2.5 s. A node that came back under a name that had been replaced exited while it joined.

**Cause.** Three paths ended the process. Ratis closes the shard of a candidate that its own list lacks, and our pause of elections looked in both halves of a joint list. A leader answers such a candidate with `shouldShutdown`. And we exited on any one shard's note of a replacement, even one that was only being replayed. The test passed whenever it ended within an election time-out.

**Fix.** A replica stands only if the new half of its list has it, and `shouldShutdown` is dropped. A removed node's own log never gets the final list, so it learns of its removal from the leader's answer to its probes (`Departure`). It must learn it: otherwise it would name its old list to brokers for ever. A replaced node exits only if it had a log of its own when it was told of the replacement, and every shard's leader has then done without it for 10 s.

**What we gave up.** Ratis's public pause leaves a candidate with no timer, and is refused before the shard runs. `Elections` replaces it with a hook at the one place where a candidacy starts. `ReplicaTest` and `FollowerTest` each had a line that waited for that timerless candidate, as proof that a time-out had passed. They now wait until the replica has given up its leader.

**What failed on the way.** At first only the leader told the old node. `ReplicaTest.aReplicaThatIsReplacedWhileItRunsStops` failed, as its leader no longer lists that node. Now any node that knows tells it when it asks.

**Test.** `MemberChangeTest.aRemovedNodeRunsOnAndLearnsThatItHasLeft` fails on 996f03a2, with and without the node seeing its removal. The three scripts pass.

**Cost.** One class lives in Ratis's package, and sets a private field. A replaced node that restarts after the change runs on idle, as a removed one does.
