# A failed export lifted a block list

Independent testers, which were models, uploaded what failed exports leave. `404`, `error403`, `Forbidden` and `unauthorized` each got 200 and replaced a list of 99 or 5,000 members (`users_failed_export_replaces_block_list`). So did the heading `madid` alone, which also counted as a member above 80 devices (`reports_heading_empties_block_list`).

**Cause.** The guard judged the words. It had a pattern of columns' names, and a rule for one word without a digit over 100 members. Each earlier find had added to those, and each new word passed.

**Fix.** The size now decides. An upload needs `force` if it would shrink the audience to a quarter of its members or fewer. The old guard held the write to the version that it had seen. Doing that for every upload would fail each one that an erasure overtakes, so the check is made again in each attempt, and the attempt's fence keeps a longer list from slipping in.

A first line of words without a digit is now a heading too, if ten or more ids follow and all are numbers or UUIDs. "Any first line without a digit, above ids that have one" was weighed and dropped: about 2% of random 22-character cookies have no digit, and to pass over a real id lifts a block, where a heading that is kept only adds one to a count.

**Tests.** `UsersTest.onlyAForcedUploadShrinksAListToAQuarter`, `aShortFileDoesNotReplaceALongListThatOvertookIt` and `IdFileTest.wordsAboveDevicesAreAHeadingAndNoIdIsTakenForOne` failed first. The first replaces the test of one word.

**What a review found.** The first fix deleted the pattern of columns' names too, and an independent tester, which was a model, then replaced a list of three with `hashed_id`, and one of seven with two such lines. The last release refused both. No rule of sizes can tell those from a short list's real successor, so the pattern is back, only to count such a file as empty (`UsersTest.aHeadingThatIsNotPassedOverReplacesNoShortListEither`, which got 200). The same tester lost a cookie of 16 letters that stood above ten UUIDs, so a heading's words now have 15 letters at most. A shorter id of letters alone in that place is still passed over, unless it is written `="ID"`.

**Cost.** A program that shrinks a list that far must add `force=true`. A list of up to three members can be replaced by any one line but a column's name, as before. An export that breaks off after more than a quarter still passes. An upload takes one more catch-up with the leader.
