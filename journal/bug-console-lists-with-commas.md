# A list with commas matched nothing

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** `iOS, Android` as systems, `CA, NY` as regions and `London, Paris` as cities were each saved as one entry.

**Cause.** The form takes one entry a line. The API splits only sites and categories, where a comma can be no part of a name.

**Fix.** In every other list of names, a new line with a comma, semicolon, bar or tab is refused, unless it is in quotation marks. Stored entries pass as they are. Splitting would be wrong for `Washington, D.C.`, and would widen `London, ON` to every London. The API still takes a JSON list as it stands.

**Tests.** `ConsoleFormsTest.entriesBetweenCommasAreRefusedUnlessTheyAreQuotedAsOne`, which failed first.

**Cost.** A new name with a comma needs quotation marks.
