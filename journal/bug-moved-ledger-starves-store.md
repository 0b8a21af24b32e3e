# A profiles node never follows a ledger node to a new address

**Found by** an independent tester, a model.

**The promise.** The manual's steps for a restore, and for a lost machine, give a working fleet. Neither restarts the profiles nodes (`docs/ledger.md`).

**How it showed.** `ops_moved_ledger_starves_store.py` repeats it. A ledger of one node was restored under its old name at another `link_port`, and every node had the new fleet file. Other campaigns bid, but over 20 s later a capped one made 0 bids of 40, and the profiles node said that no ledger node answers. Restored at its old address, it made 40.

**Cause.** The reload listener of `LedgerLinks` dials only names that it has never seen. Brokers and ledger nodes call `Dialer.expectAt`.

**Relatives.** From the code, with five nodes each move takes one source away unnoticed, and so does a name that is removed and added again elsewhere. Capped bids stop when the last unmoved node does.

**Fix.** `LedgerLinks` keeps its dialers, and gives each its address at every reload.

**Test.** The script.

**Cost.** None.
