# Refused wins are never offered to their own ledger when it returns

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** A spooled win is kept and forwarded until it is on record, however long that takes.

**How it showed.** The ledger's volume was not mounted, and the operator ran `ledger init` on the empty folder. The bidder forwarded 20 spooled wins, which were refused, and exited. With the volume back, none came on record. They stayed in a `.refused` file, and `tamberlane_bidder_spool_bytes` was 0.

**Cause.** `NoticeCommitter.settle` names the file after the epoch that its process knows. That is the wins' own epoch, and not the one that refused them. `Spool.adoptRefused` offers a file only to epochs other than the one in its name.

**Wrong guesses.** It does not show if the bidder is started once more against the wrong books, since it then files the wins under their epoch.

**Relatives.** It is what is left of [this bug](bug-mistaken-init-empties-spools.md). From reading, a running bidder that reaches another fleet's broker for a moment does the same.

**Fix.** The file names no epoch, and every start offers it again.

**Test.** `NoticeCommitterTest.aSpooledWinThatIsRefusedIsForwardedAgainAtTheNextStart`, which waited in vain without the fix.

**Cost.** Wins that no ledger takes count as refused again at each start of their bidder.

**Script.** `ops_returned_disk_misses_refused_wins`.
