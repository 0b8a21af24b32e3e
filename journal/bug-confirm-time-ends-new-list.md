# `ledger confirm-time` ends a list that was uploaded while the ledger waited

**Found by** an independent tester, a model. It was a regression, as 996f03a2 passes the script.

**Promise.** A list is empty only after its `ttl` (U30), `blocked_audiences` refuses its users (U33), and a ledger that waits for the time takes edits (L30).

**How it showed.** In `ops_confirm_time_ends_new_list`, the machines boot after an outage of three hours. A list with a `ttl` of two hours is uploaded and acknowledged, and the operator then runs `ledger confirm-time`.
Five seconds later the list had no members, and a campaign that blocks it bid for its user on 22 of 40 requests. With `--suspended`, where the ledger is behind but does not wait, it was 21 of 40. An upload after the confirmation gave none.

**Cause.** `UserBook.followWallTime` fixes a list's end from the books' time at its upload. While the shard waits, that is still the time at which the outage began. `UserShard.nowMillis` checks `isSet`, but not `awaitsTime`.
So the outage, which came before the upload, is taken off the `ttl`. A list with a longer `ttl` ends early by that much.

**Relatives.** From reading, `ledger upgrade` to format 8 gives every list its end by the same stale time.

**Fix.** A list's end is counted from the later of the books' time and a majority's clocks. If those clocks are wrongly ahead, ledger time still ends the list. While the shard waits and the clocks disagree, it gets no end yet.

**Test.** `UserBookTest.aListThatIsUploadedWhileTheBooksAreBehindOutlastsTheirCorrection`, which failed before.

**Cost.** None. From reading, an upload in the second before the first clock reports after an outage still gets the stale time.
