# After a restore, a large advertiser stalled its shard

**Found by** an independent tester, which was a model, with `ops_restore_stalls_large_advertiser`.

**How it showed.** While one campaign waited for its long billing window, an unrelated advertiser of 20,000 campaigns kept the shard from granting money or answering edits.

**Cause.** A group grants nothing while a member waits for lost bids. `GroupBook.hasWaitingMember` scanned all members to tell, for each grant and for each member of an edit.

**Fix.** The group keeps its answer until it gains a member, or the set of waiting campaigns changes. The answers are the same, so this waits for no format.

**Test.** That script shows the stall. We added no unit test, which could only have timed it. `GroupTest.afterARestoreEveryShardWaitsForOneMembersLongBidsAndNoOtherGroupDoes` and the simulator check the answers.

**Cost.** None.
