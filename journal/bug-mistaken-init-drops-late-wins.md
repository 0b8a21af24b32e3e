# A mistaken `ledger init` still deletes spooled wins that came late

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** A spooled win is kept until it is on record, and one that other books refuse waits in a `.refused` file for the next restore.

**How it showed.** A bidder spooled 20 wins that came 4 s after their window. The operator ran `ledger init`, and then restored the backup. None was on record, and the spool's folder was empty. Without the `init` all 20 were.

**Cause.** A running bidder forwards its spool to the new books before it hears their epoch, and again while it drains. `NoticeCommitter.books` is then the old epoch, and `otherBooksMayTake` keeps a win of that epoch only if it was taken within the win window. It takes the others for refusals by their own books, which accept them until the horizon.

**Wrong guesses.** Timely wins in a long billing window are kept.

**Relatives.** It is what is left of [this bug](bug-mistaken-init-empties-spools.md). From reading, the restore of too old a backup does the same to a bidder that was not stopped.

**Fix.** Every forwarded win that gets `GONE` is kept. A receipt does not name its books, so the bidder no longer guesses them.

**Test.** `NoticeCommitterTest.aSpooledWinThatIsRefusedIsForwardedAgainAtTheNextStart`, which found no file without the fix.

**Cost.** Wins that their own books rightly refuse stay on disk too, with their users' hashes, until an operator deletes the file.

**Script.** `ops_mistaken_init_drops_late_wins`.
