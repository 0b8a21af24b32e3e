# `ledger upgrade` passes over an old profiles node, and erasures then fail

**Found by** an independent tester, a model.

**The promise.** The upgrade refuses, and names the nodes, while any live node runs an older format (`docs/runbook.md`).

**How it showed.** `ops_upgrade_misses_old_profiles_node.py` repeats it. The only profiles node ran 996f03a2 and fed its store. The upgrade to format 8 succeeded, and three erasures of three then got 503. With that node on the new release they got 200.

**Cause.** Only bidders and brokers start a `Reporter`, so the upgrade does not hear of a profiles node's format. From format 8 an erasure waits for `ErasuresCopied`, which an old node never brings about.

**Relatives.** From the code, one such node would keep every region's store unfed after a restore.

**Fix.** A profiles node's question ends with the newest format that it knows, and each ledger node lists those that it hears.

**Test.** The script.

**Cost.** A byte in each question.
