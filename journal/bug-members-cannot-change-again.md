# After a removal that met an election, every change of members failed

**Found by** an independent tester, a model (`ledger_members_cannot_change_again`).

**How it showed.** Adding the removed node again failed, and so did each later change under that leader.

**Cause.** A leader that is elected under a joint list makes an appender for the leaving node, and skips the step that would stop it. Adding the node then throws after the request is registered, and it stays registered.

**Fix.** An appender whose follower is in no list has Ratis drop it as it starts. Nearby, a newcomer that refuses the leader's term now counts as silent, so that the change times out. We found that by reading.

**Test.** `MemberChangeTest.aLeaderThatWasElectedDuringARemovalCanAddThatNodeAgain`. On 996f03a2 it fails earlier, at Ratis's own refusal, so we also ran it with only this fix taken out, and it failed. The script passes.

**Cost.** None.
