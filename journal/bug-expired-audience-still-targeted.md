# An expired audience is still targeted

**Found by** independent testers, which were models, with `users_expired_list_still_targeted`, `users_ttl_stands_still` and `ops_restore_revives_expired_audience`.

**How it showed.** A list was bid on for 24 s after its end, while another loaded. A restore brought an expired list back for the rest of its `ttl`.

**Causes.** An expiry was a new, empty list, and waited behind every earlier upload. A `ttl` was counted only in ledger time, which stands still in an outage and goes back at a restore.

**Fix.** An expired list is in force at once, as it has nothing to load. From format 8 a list also has an end in the books' wall time, which takes it out of force. Ledger time still deletes it, so no clock destroys a list.
If an operator takes the time back, the list gets a new serial, since stores may have swept it. A restored ledger feeds no store until its clocks have agreed.

**Tests.** `ChangesTest.anExpiryWaitsForNoOtherListToLoad` and `UserBookTest.aListEndsByWallTimeAfterARestoreAndReturnsIfThatTimeIsTakenBack`.

**Cost.** Format 8, and a pass over the audiences at each report of a clock.

**Left open.** A list that is being replaced stays in force until its successor is loaded, even past its own end.
