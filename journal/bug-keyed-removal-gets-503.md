# A member that removes itself under a key answers 503

**Found by** an independent tester, a model.

**Promise.** The ledger remembers the keys of changes of members (`docs/admin-api.md`). At 996f03a2 a member could be asked for its own removal, and answered 200.

**How it showed.** Members were asked to remove themselves, each under an idempotency key. All six removals in two runs were made, and four got 503. In other runs its text was "this node is not a member of the ledger". The `ledger remove` of 996f03a2 exited 1 in the same way. Another member answered 200 each time, and so did nodes of 996f03a2. The script is `admin_keyed_removal_gets_503`. It does not show at every removal, so the script makes three.

**Cause.** `LedgerRoutes.once` submits the key's record through this node after the change, when it is no longer a member.

**Relatives.** From reading: the key is then not remembered, so a late repeat could undo a later `add`. A `replace` at the leaving node takes the same path.

**Suggested fix.** Have the first shard's leader record the key along with the change, or pass a keyed call to a member that stays.

**State.** Open.
