# After a restore, an older export undid a cut

**Found** by an independent tester, a model. A campaign was exported at version 2, restored to version 1, and cut and paused, which made version 2 again. Importing the export undid both without a question.

**Cause.** A restore moved lease ids and sequences past the lost ledger's, but not versions.

**Fix.** After a restore no new version is below a quarter of the first new lease id, which rises by 16 a second of wall time. Campaigns that are created afterwards start there too, since they may have a lost one's id.
The lease id itself has twelve digits, which spreadsheets show and save as `1.15E+11`. A quarter has eleven until 2168.

**Test.** `OpenBidsAtRestoreTest.noVersionThatTheLostBooksGaveIsGivenAgain`, and `ops_restore_reuses_versions`.

**Cost.** Versions are long numbers after a restore, and a creation is no longer always version 1.
