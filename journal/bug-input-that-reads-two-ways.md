# A typed budget, a range of hours and a decomposed name were misread

**Found by** reviewers of the code, which were models, as three leads. Each was reproduced by a test that failed first.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The console saved `1.500` as $1.50 | It sent the text as typed, and the API's point is always decimal | It saves nothing, and says how to type either amount | `ConsoleTest.aBudgetThatReadsTwoWaysIsNotSaved` |
| An import read `2027-03-01 09:00-17:00` as 02:00 UTC on the next day | The end of the range parsed as an offset | It refuses an offset west of any zone's, and one that could be a later hour of that day, unless a `T`, seconds or a space show what it is | `CsvTest.aRangeOfHoursIsNoTimeWithAnOffset` |
| `München` with a combining mark matched no composed one, as a city, a region, a provider or a blocked segment | Keys were hashes of the bytes | Keys are made of the composed form, NFC, also for ids | `SpellingsTest` |

`09:00-05:00` for nine to five was [mended later](bug-nine-to-five-read-as-offset.md).

**Cost.** `2027-03-01 03:00-05:00` now needs a `T`. Each of a request's names is scanned once more for bytes that are not ASCII, which was not timed. Only a name that composing could change makes garbage.
Composing a run of marks takes quadratic time, so it counts against the request's effort, and a request with too many such names gets no bid.

## What a later tester found

An independent tester, which was a model, found two faults in these fixes.

- **A request with 400 KB of Cyrillic ids took 17 ms to read,** where 2 are promised (`auction_letters_cost`). Each letter was looked up, and nothing was charged unless it needed composing. Each byte of such a name now costs a unit, so about 50 KB of them get no bid.
  `SpellingsTest.tooMuchToCheckForComposingGetsNoBid` failed first.
- **Midnight in New York was refused as a range,** as `00:00-05:00` and `00:00-0500`. b6e10370 took both. Midnight is now always a time, and so is an offset of four digits, which is how programs write one. That takes back the refusal of `09:00-1100`, and its test case. Two cases of `CsvTest` failed first.
