# A node that died with one exchange's stop halted all bidding

**Found by** an independent tester, which was a model. b6e10370 has it too. **It is open.**

**How it showed.** A follower was killed 0.1 s after it had taken a stop for one exchange. No region bid for any other exchange for 4.8 s, though the leader confirmed the repeat in 0.6 s.

**Cause.** The hold of a stop names no exchange or region, so the replicas shrink every permit while it stands. Only the node that made it can settle it, and so it stays for 6 s.

**Not tried.** The hold would have to carry its scope, and votes and permits would have to name stopped exchanges and regions as they do campaigns. That changes the messages on which a stop's 2 s rest. The fault costs only bids.

**Test.** The script `lost_stop_halts_fleet`, which is expected to fail.
