# A `ledger replace` that waits for its new node can't be repeated, and keeps the leader from handing over

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Severity** low: a step fails, and a drain costs an election. No data is lost.

**Promise.** O16: `ledger replace` "is safe to repeat". O8: on SIGTERM a ledger node hands over its shards.

**Trigger.** Follow the manual's steps, but the new node is not up at step 4: it failed to start, or died.

**Effect.** The command prints nothing and waits (seen for over 2 minutes; the limit is 300 s). Ctrl-C does not end the change. Meanwhile:

- A repeat exits 1 with Ratis's own text, `Reconfiguration is already in progress: conf: {index: 349, cur=peers:[...`, which does not say that the new node is unreachable.
- The leader of the waiting shard can't hand over. On SIGTERM every successor is refused (`TransferLeadershipException`), and it exits 0 with the shard left to an election.
  By the code, hand-overs for a slow disk fail too, and so does all of this during a sound but long catch-up. Neither was run.

Starting the new node lets the waiting change finish.

**How often.** The refused repeat in 2 of 2 runs, and the failed hand-over in 2 of 2.

**Cause.** `LedgerRoutes.replace` (76) calls `ReplicatedLog.setMembers` (135) without checking that the leader reaches NEW, and `raft.server.staging.timeout` is 300 s (`RatisSettings` 36). Ratis refuses transfers and other changes while one is staged.
Refusing at once, by name, a NEW that is not in `reachablePeers()` would end the common case.

**Control.** The new node is up: the repeat succeeds, and the leader hands over.

**b6e10370.** The script fails there in the same way.

**Script.** `ops_waiting_replace_blocks_hand_over.py`.

**Fix.** Before it stages a change, the leader probes each new member afresh, and refuses by name one that does not answer in 15 s. Refusing at once would fail the manual's steps, which start the node just before.

**Tests.** `ReplicaTest.aNewMemberThatIsDownIsRefusedAndKeepsNoLeaderFromHandingOver`, and the script, which CI does not run.

**Cost.** A new node that takes over 15 s to open its Raft port needs the command repeated.

**Left.** Ratis has no call that ends a staged change. So a node that dies during its catch-up still costs five minutes, and a leader that stops during any catch-up leaves its shard to an election.
