# A member that removes itself under a key answers 503

**Found by** an independent tester, a model.

**Promise.** The ledger remembers the keys of changes of members (`docs/admin-api.md`). At 996f03a2 a member could be asked for its own removal, and answered 200.

**How it showed.** Members were asked to remove themselves, each under an idempotency key. All six removals in two runs were made, and four got 503. In other runs its text was "this node is not a member of the ledger". The `ledger remove` of 996f03a2 exited 1 in the same way. Another member answered 200 each time, and so did nodes of 996f03a2. The script is `admin_keyed_removal_gets_503`. It does not show at every removal, so the script makes three.

**Cause.** `LedgerRoutes.once` submits the key's record through this node after the change, when it is no longer a member.

**Relatives.** From reading: the key is then not remembered, so a late repeat could undo a later `add`. A `replace` at the leaving node takes the same path.

**Fix.** Just before a node takes itself out, it notes that the key's change was begun, and it notes nothing afterwards. A repeat that finds that note goes on if the first shard shows the change, and so finishes it. Otherwise the change is under way, has failed or was undone, and the repeat gets 503 and changes nothing.

**Rejected.** Noting the key as done beforehand would confirm a change that then failed. Noting nothing lets a late repeat undo an `add`. A note in the change itself needs a new entry in the consensus log.

**Tests.** The script, and `ledger_keyed_repeat_removes_member`, which now also has a member remove itself. There is no unit test. In one run of three, on a heavily overloaded machine, a removal was made and the script got no answer, probably for its 15 s limit; that was not traced.

**Cost.** If such a call fails before the first shard has changed, it must be sent under another key.
