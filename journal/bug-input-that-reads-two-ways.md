# A typed budget, a range of hours and a decomposed name were misread

**Found by** reviewers of the code, which were models, as three leads. Each was reproduced by a test that failed first.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The console saved `1.500` as $1.50 | It sent the text as typed, and the API's point is always decimal | It saves nothing, and says how to type either amount | `ConsoleTest.aBudgetThatReadsTwoWaysIsNotSaved` |
| An import read `2027-03-01 09:00-17:00` as 02:00 UTC on the next day | The end of the range parsed as an offset | It refuses an offset west of any zone's, and one that could be a later hour of that day, unless a `T`, seconds or a space show what it is | `CsvTest.aRangeOfHoursIsNoTimeWithAnOffset` |
| `München` with a combining mark matched no composed one, as a city, a region, a provider or a blocked segment | Keys were hashes of the bytes | Keys are made of the composed form, NFC, also for ids | `SpellingsTest` |

**Not done.** `09:00-05:00` is still nine o'clock in New York, though it could be nine to five.

**Cost.** `2027-03-01 00:00-05:00` now needs a `T`. Each of a request's names is scanned once more for bytes that are not ASCII, which was not timed. Only a name that composing could change makes garbage.
Composing a run of marks takes quadratic time, so it counts against the request's effort, and a request with about 5 KB of such names gets no bid.
