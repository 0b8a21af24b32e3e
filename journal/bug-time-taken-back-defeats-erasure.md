# After the ledger's time is taken back, erasures miss earlier wins and cover later ones

**Found by** an independent tester, a model.

**The promise.** An erasure ends the counts of all earlier bids, and later wins count (`docs/privacy.md`).

**How it showed.** `users_time_taken_back_defeats_erasure.py` repeats it. The ledger's time was ten minutes ahead under right clocks, and `ledger confirm-time --back` mended it. A user who had won before that, and was erased after it, got 0 bids of 40. One who was erased before it, and then filled a cap, got 39. On 996f03a2 they got 36 and 0.

**Cause.** Erasures and capped bids are dated by the ledger's time, and are ordered only by those dates. Going back leaves the earlier dates in the future.

**Relatives.** [A false date lifts caps](bug-going-back-lifts-caps.md) too. From the code, a rebuild mends neither half, since the dates are in the books, and both last for as long as the time was ahead.

**Fix.** The books note where the time last went back, in the erasures and in ledger time. A win and an erasure on different sides of that point are ordered by it, and not by their dates.

**Tests.** `UserBookTest.erasuresAndWinsKeepTheirOrderWhenTheTimeIsTakenBack`, and the script.

**Cost.** Two numbers in a snapshot.

**Left open,** and [since fixed](erasures-and-dates.md). A list that is uploaded on a false date, or after an erasure on one, keeps that date. The erasure of one of its members takes it too, so that user's wins go uncounted until then.
