# A false date that is undone leaves every frequency cap lifted

**Found by** an independent tester, a model.

**The promise.** `ledger confirm-time --back` undoes a false date (`docs/ledger.md`), no reading of wall clocks destroys data, and only bids that are open as a cap fills can pass it (`docs/users.md`).

**How it showed.** `ops_going_back_lifts_caps.py` repeats it. A user filled a cap of 2 in 24 hours. The ledger was confirmed two days ahead, and taken back about 10 s later. She then got 40 bids of 40, and 14 in a run on busy processors. The clocks of the bidder and the profiles node were right throughout. With the same restarts and commands under right clocks she got none.

**Cause.** `Changes.hasExpired` goes by the ledger's wall time in each batch, so the sweep deletes live counts on the false date. The store's progress stays past those wins, and going back starts no rebuild.

**Relatives.** From the code, a store that is rebuilt on the false date skips the same wins, and a Valkey store stays short across restarts of its profiles node.

**Fix.** From format 8 the books count each going back, and that count is part of `UserBook.storeEpoch`, so every store is fed from the start.

**Tests.** `UserBookTest.aListEndsByWallTimeAfterARestoreAndReturnsIfThatTimeIsTakenBack`, and the script.

**Cost.** Capped campaigns wait for that rebuild.
