# An import guessed at cells that read two ways

**Found by** an independent tester, which was a model.

**How it showed.** Budgets of `1.500` and `12.000` from a German sheet became $1.50 and $12. `27/01/15` became a day in 2015, and the segment `12,345` became two segments, so its block was lost.

**Cause.** Each reader had a default where it had no evidence. Any separator but a semicolon stood for a decimal point, a short year came last, and a comma always split a list.

**Fix.**

- A budget with a point and three digits has decimals only if another budget plainly has three, as `0.125` does. It has thousands if the file shows a decimal comma, and is otherwise refused.
  The first idea was to accept any other point in the file as evidence. But a German sheet leaves an export's `2000.00` as text and writes the one edited cell as `1.500`, which is the likeliest way to meet this bug.
- A number has one kind of thousands mark, and none before an exponent. Before, `1 234,567` could be read as a million.
- A date with a short year is refused if it also reads with the year first. Choosing the reading nearer to today was rejected, since `28.01.27` is near both ways.
- A list is refused if an entry may be a number with commas (`12,345`, `33,00`, `1,2E+11`), or if the whole cell is a formatted number (`12.345`, `12 345`, `12345.0`). Hours have no thousands, so `99,100,101` is still three of them. An export writes all such values as JSON, so it imports back.
- An export now also guards ids such as `2027-jan`, which a spreadsheet would make a date.

**Test.** `CsvTest.aCellThatALocaleWouldReadAnotherWayIsRefused` and `listsOfNumbersThatReadOnlyOneWayAreTaken`. One old assertion, that a lone budget of `1.234` has decimals, stated the bug and was replaced.

**Cost.** Some files that were read rightly by luck are now refused, with the cell and the remedy: `15/01/27`, `15.01.27`, and three-digit ids with bare commas between them.
