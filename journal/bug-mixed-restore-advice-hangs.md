# After a restore from mixed backups, the logged advice gave no ledger

**Found by** an independent tester, which was a model. The advice came with the [fix for mixed backups](bug-03-mixed-backups.md).

**How it showed.** Two nodes with the wrong backup stopped, and said to start them empty. Three prepared and two empty nodes then waited for each other, and `/readyz` did not say why.

**Cause.** One advice served whether the others had founded their ledger or were only prepared. An empty disk can join a ledger, but a founding takes four prepared ones.

**Fix.** Unless a majority has founded, the advice is to prepare the node as the others were. A prepared node's `/readyz` says how many prepared nodes it takes, and names the peers with empty disks.

**Tests.** `LineageTest.theAdviceToAStoppedNodeLeadsToALedger` follows both kinds of advice. The tester's script is `ops_mixed_restore_advice_hangs`.

**Cost.** None.
