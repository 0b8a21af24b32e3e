# A CSV list keeps a spreadsheet's mark for text, so the block blocks nothing

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** A20: an entry does what it clearly means, or is refused. docs/campaigns.md says that an apostrophe guards an id such as `007`, and that "an import takes the apostrophe off".

**Trigger.** A `blocked_segments` cell holds `'007`, as the `id` column would, or `="007"`. An export never writes a list so, and Excel drops a typed apostrophe, so it takes a file written by hand or by a script.

**Effect.** The import succeeds and stores the mark as part of the id. The campaign goes on bidding on segment `007`, every time. `deals` keeps the mark too. A dry run shows the stored text.

**Cause.** campaign/file/Sheet.java:213 takes a list's entries as they stand. Only the `id`, `advertiser` and amount columns lose the apostrophe.

**Control.** A plain `007` blocks it. **b6e10370** does it too.

**Script.** `admin_text_mark_kept_in_lists.py`.

**Fix.** `TextMarks` takes off a formula that only quotes text, in any cell or entry, and an apostrophe before what a spreadsheet would rewrite. Taking off every apostrophe would have broken `'s-Hertogenbosch`.
Any other entry that starts with an apostrophe, a quotation mark or `=` could be either, and is refused, except in the lists of places and properties. An export writes a list with such an entry as JSON, which an import takes as it stands.

**Test.** Thirteen cases in `CsvTest` failed first. Its property test of exports already draws apostrophes, quotation marks and `=`.

**Cost.** An older export with a list such as `'gold|silver` is refused, and in `'007|8` it loses the apostrophe. A mark that was stored earlier stays, since it can't be told from an id.

## What a second tester found

It was a model, and its script is `auction_small_regressions.py`. `=""` was stored as a place, because a formula had to hold some text. It is now an empty cell, or no entry.
`09:00-1100` was taken for an offset, because the pattern for a range wanted a second colon. Both cases of `CsvTest` failed first. We [took that one back](bug-input-that-reads-two-ways.md).

The older export's `'gold|silver` stays refused. Nothing in a file tells it from a list that somebody marked as text, where keeping the apostrophe would block nothing. The refusal says what to write, and the changelog has the step for an upgrade.
