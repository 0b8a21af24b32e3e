# After the upgrade, an older fence replaces a list that was set before it

**Found by** an independent tester, a model.

**Promise.** No write with a fence loosens what was set after its sender last read (R28, U36). `docs/users.md` excuses audiences only until `ledger upgrade`.

**How it showed.** With every node on the new release at format 7, a job read a blocked audience, and a colleague added a user. The operator ran `ledger upgrade`. The job's upload with its older fence then got 200, and the added user got 40 bids in 40 requests. If the upgrade came first, the upload got 412. A table of rates in the same sequence got 412. The script is `users_upgrade_passes_old_fence`.

**Cause.** A list that was set at format 7 has no mark, and `UserEdits.isSetAfter` takes it for older than any position of the same books.

**Relatives.** From reading: the same holds for a removal and for an erasure. Only a position from before the upgrade is affected.

**Fix.** When the format is raised, every audience gets a new mark. A list that was removed before then leaves no trace, so an older fence can still create it again.

**Test.** `AudienceUpgradeTest` failed first.

**Cost.** An upload whose fence is from before the upgrade gets 412 even if nobody has changed its list.
