# A block that a CSV cell gave as JSON without brackets blocked nothing

**Found by** an independent tester, which was a model, with `admin_json_pieces_block_nothing`. b6e10370 does it too.

**How it showed.** The cell `{"provider": "data.example", "id": "7"}`, which is the manual's example of one entry, was stored as two ids, and segment 7 got bids.

**Cause.** Only a cell that starts with `[` is JSON. Any other is cut at its commas.

**Fix.** The [fix for text marks](bug-text-mark-kept-in-lists.md) already refused both of the script's cells, for their quotation marks. It left an object with one field, a list after a bar or an invisible character, and the lists that allow quotes.
Now an entry that starts like a JSON object or list is refused, and an export writes such a list as JSON. `{0A-1B}` and `[Q3] Cars` stay text.

A later tester found that `{123,456}` and `(1,2)` were still cut into broken ids, so an entry that opens a bracket and does not close it is refused too.

**Test.** `CsvTest.aPieceOfJsonIsNoEntry`, whose eight cases failed first.

**Cost.** An id such as `[7]` needs a JSON list.
