# The form gave the API's and a parser's words for plain slips

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A taken id got "version is stale", and the id `a/b` "there is nothing at this path". The hours `9-17` and the label `{Q1} push` got a JSON parser's error.

**Cause.** A creation's 412 was passed on, and an id went into the URL unchecked. Numbers were read as JSON, and so was a line of any list that began with a brace.

**Fix.** The form names a taken id, and checks an id before it makes a URL of it. Lists of numbers have their own message. Only segments may be objects, so that label is saved.

**Tests.** `ConsoleFormsTest.aTakenIdAndABadIdAreCalledThat` and `ConsoleFormsTest.aRangeOfHoursIsExplainedAndALabelIsOnlyText`, which failed first.

**Cost.** The pattern of an id is now in the console too.
