# A confirmed erasure erases nobody, at a node with a wrong clock or another key

**Found by** independent testers, which were models, with `users_erasure_follows_wrong_clock` and `users_erasure_under_other_key`.

**How it showed.** Through a node ten minutes behind, or one with its own user key, the answer was `erased: true` and the user stayed listed. Through a node ten minutes ahead, the user's later blocks and wins were dropped.

**Cause.** Erasures and uploads were dated by the clock of the node that took the call, and hashed under its key. Nothing compared either with the other nodes'.

**Fix.** The node catches up and takes the time from the books. An upload is dated after every erasure so far, and an erasure no earlier than any list that has its user. So their order is that of the log, even beside dates that a fast clock left at format 7.

An erasure must also part the bids before it from those after it, and the books' time lags. So the node takes the later of its own clock and the books' if the two are close, and otherwise 3 s past the books'.
It answers only once that moment has passed, as Spanner's commit wait does. Stamping in the state machine was the first plan. Its time moves once a second, so with right clocks it would have missed the last second's bids.

**Wrong guess.** The first version took the books' time to be never ahead, and a win just after an erasure then went uncounted on real processes. By our reading, a step of ledger time also covers some time before the last report. The wait now lasts until both clocks have passed the date, and 0.25 s more.

From format 8 each replica's report of its clocks has its user key's fingerprint. The books keep the last that a majority had, and a node with another refuses uploads, erasures and feeds.

**Tests.** In `UsersTest`: `anErasureIsDatedByTheBooks`, `whatAFastClockHasDatedKeepsItsPlaceInTheOrder` and `aNodeWithAnotherKeyThanTheMajoritysWritesNothing`. `UserBookTest.theUserKeyIsTheLastThatAMajorityHad`. They need the new field, so only the scripts ran against the old code. With the new rules taken out of a copy, the tests of those rules failed.

**Cost.** Up to ten bytes in each report. An erasure takes at least 0.25 s, and over 3 s at a node whose clock is wrong.
