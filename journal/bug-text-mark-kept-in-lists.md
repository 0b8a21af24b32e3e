# A CSV list keeps a spreadsheet's mark for text, so the block blocks nothing

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Promise.** A20: an entry does what it clearly means, or is refused. docs/campaigns.md says that an apostrophe guards an id such as `007`, and that "an import takes the apostrophe off".

**Trigger.** A `blocked_segments` cell holds `'007`, as the `id` column would, or `="007"`. An export never writes a list so, and Excel drops a typed apostrophe, so it takes a file written by hand or by a script.

**Effect.** The import succeeds and stores the mark as part of the id. The campaign goes on bidding on segment `007`, every time. `deals` keeps the mark too. A dry run shows the stored text.

**Cause.** campaign/file/Sheet.java:213 takes a list's entries as they stand. Only the `id`, `advertiser` and amount columns lose the apostrophe.

**Control.** A plain `007` blocks it. **b6e10370** does it too.

**Script.** `admin_text_mark_kept_in_lists.py`.

**Fix.** None has been tried yet.
