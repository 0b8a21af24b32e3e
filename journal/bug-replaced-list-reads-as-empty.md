# An audience that is being replaced can read as empty

**Found by** an independent tester, a model, in the record of a run under faults.

**The promise.** `GET /v1/audiences/{id}` shows the list's `members`, and the old list holds until the new one is in force (`docs/users.md`). A read shows a state that the ledger had.

**How it showed.** `users_replaced_list_reads_as_empty.py` repeats it, with no fault. A list of 50 ids was replaced 1,493 times by others of 50. Of 35,897 reads, 65 had another size, such as version 22 with 0 members. None of 26,866 reads of another audience did. Nothing suggests that bids are affected.

**Cause.** `UserRoutes.get` takes the audience in one hold of the books, and `describe` counts its list in a second. A replacement between them has dropped that list.

**Relatives.** From the code, `GET /v1/audiences` has the same gap, and a longer one.

**Fix.** Both calls, and the answer to an upload, find and describe each audience in one hold. The script is the test.

**Cost.** None.
