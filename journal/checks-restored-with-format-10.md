# Which loosened checks are restored

An independent reader, which was a model, listed the tests and checks that had become weaker between 76440c80 and e23659a7. This is their state with format 10.

| Check | State |
|---|---|
| The simulator's two excuses for timely wins | They apply only once the product's own deadline has passed. A second reader found `TakenWins` stricter. |
| Five scripts of open bugs that CI had stopped running | Restored, [with every other such script](open-bugs-in-ci.md). |
| The stop switch in `ReleasedDataTest` | Restored. It must be off after a restore, and as stored otherwise. |
| Fees and clicks in fresh seeds | Restored. |
| Seed 31001179 | [Traced](seeds-of-0.4.0.md#seed-31001179-the-check-was-wrong) to the check. |
| The exception for an unreadable spool file in the guarantees | Removed, with its bug. |
| Clicks and conversions that were lost "by design", a store that kept lost additions, and an open data folder | Fixed. |
| `PacingTest`'s two checks that hold on 60% of seeds, the two mutants of the time, the record checkers' rules that can't fail, the figure of delivery in `bench`, and `SheddingTest` | Not restored yet. |
