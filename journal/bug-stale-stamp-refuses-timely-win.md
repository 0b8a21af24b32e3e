# A timely win got 410 because its bidder had been cut off

**Found by** a second reader, which was a model, in the last fix of [a win that was refused for its wait](bug-win-refused-for-its-wait.md).

**Cause.** A bidder dates a win by the newest stamp that it has heard. That fix ignored a stamp that was over 10 s behind the ledger's time, unless the win came from a spool. So a bidder that had been cut off, and took a win in the last seconds before its horizon, had it judged by when it was applied. The sender got a final 410, and nothing was spooled. The manual promises that such a win is recorded.

**Why nothing showed it.** The simulator excused a refusal by the age of the stamp, which was the product's own condition, and not by how long the win had waited. Its general checks also leave 4 s around the horizon unjudged, which is why the rule's mutant had no seed. `PastHorizonTest`'s shortened case was as strict as the rule allowed: its day is still final, which it now asserts.

**Fix.** A stale stamp is raised, and not ignored. A bidder spools a win after 7 s, so one that comes from memory counts as taken under a stamp at most 10 s old. No win that was recorded before is refused now, and one at twice its horizon still is.

**Tests.** `HorizonEdgeTest` has both sides of each edge to the millisecond, under three horizons, one of them below the least. Its case of a cut-off bidder failed first. The simulator's excuse now asks how long the win has truly waited. The scenario `HORIZON` holds up a win across its horizon, with and without stamps. It kills three mutants by its second seed: no dating of wins from memory, the rule that this replaces, and the rule before that.

**What failed.** We first looked for the old mutant's seed under bad weather and slow disks, and found none in over a minute.

**Cost.** A bidder that has just been cut off may get a win recorded up to 13 s past its horizon. One whose stamp was 10 s old could already, though the manual said 3 s. It now says both.

**Still open.** A bidder that has never heard a stamp dates nothing, so its wins from memory are judged when they are applied.
