# A small import made an entry of hundreds of megabytes

**Found by** an independent tester, which was a model, on real processes: `admin_budget_sheet_kills_ledger`, `admin_budget_sheet_topples_leaders`, `admin_long_labels_block_pause` and `stress_shrinking_import_stalls_wins`.

**How it showed.** A sheet of 4.5 KB ended all three nodes. One of 16 KB went through 34 terms, and never made its cut. A pause of 1,000 labelled campaigns always failed. A sheet that emptied long lists held up wins for 2.8 s.

**Cause.** `Change` guessed a row's size, in three ways wrongly.

- An unchanged row counted as 100 bytes. With an empty `total_budget` it was logged as its whole campaign.
- Names, labels and advertisers were logged with every patch, and never counted.
- Only the new version counted, though the history gets both.

The leader then gave Raft an entry over its limit, which cost it its office.

**Fix.**

- A row's size is measured by the encoder that logs it. Batches also count the larger of its two versions.
- A patch of status, budgets or price carries no names.
- A patch that leaves a campaign without the total budget that it never had is merged. It pins that part, so it can't take away one that a flight got meanwhile. Guards could already do this, so no format changes.
- The leader refuses a command that the log can't take, and stops joining small edits at 24 MiB of the campaigns that they replace.

The 256 KiB within which a keyed file counts once are now those of whole campaigns only. Counting the real size there would have taken that promise from a plain sheet of 5,000 budgets. The old guess had already taken it from one with 3,000 unchanged rows, which a new test showed.

**What failed on the way.** The first commit broke `FailedSeedsTest`, which we had not run. The simulator's `Patches` leaves out a patch that its old reading would get refused, and knew one by its having no merge. It now knows a guard too, and so leaves out the same ones as before.

**Tests.** Five cases of `CommandSizesTest` failed first, as did the joining of small edits in `AdminEntriesTest`. Its test of the refusal came after the fix. All four scripts pass. In the last, wins waited up to 0.4 s, with the whole cluster on four busy cores.

**Cost.** Each row's outline is encoded once more. Imports that shrink large campaigns take more entries, and that script's took 14 s.
