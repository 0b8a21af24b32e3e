# Wins that were not yet read claimed no money

State: Fixed.

**Found by** readers of [the journal](bug-large-spools.md), which were models, as J6 and part of J4.

**How it showed.** In the simulator, a restarted bidder took a minute to read its spool. The old process's claims expired, and a timely win was written off. A file that was set aside for unreadable blocks claimed nothing either.

**Cause.** Claims replace the standing ones, so a part would have freed the rest, and only the wins themselves told what they had reserved.

**Fix.** Each append adds its records' sums, by taker and account, to a small file. A start loads those, and claims by them whatever it has not read after 1 s. Files without complete sums, such as pages, are read first. A file that is set aside goes on claiming for the records that it still owes.

Saving the last claims instead was rejected. They miss the wins that came since, which the ledger would then take as covered, at other wins' cost.

**Tests.** `OverdueWinsTest.itIsChargedThoughItsRestartedBidderTakesLongToReadItsSpool` was expected to fail. Its virtual disk now gives the sums at the start, as the real one does. `NoticeCommitterTest.aFileThatIsSetAsideClaimsItsMoneyMeanwhile` and a case of `SpoolTest` were written with the fix.

**Cost.** Up to about 15 bytes a win on disk, and in the heap until it is read, and a start reads them all. Sums count wins that are on record too, until their file is read. Sectors that are dead in both copies hold their wins' money, and keep their day from becoming final, until the operator deletes the files.
