# Fixes that were taken out, and brought back

Commit 3da98a85 had fixes for 18 of the 19 bugs that three testers, which were models, found in b3ad4fd6, and for several older ones. The whole test suite had not passed on them, so a9fec755 took them out. That commit was never built, and failed the formatter. They are back, after these repairs.

| What failed | Cause and repair |
|---|---|
| The rolling upgrade to the next version | [Fields that were written only when set](bug-unset-fields-misread.md). Most were older than these fixes. |
| b3ad4fd6's folders heard no peers | We guessed at stale addresses. [The archive lacked an empty folder](bug-missing-snapshot-folder-sets-log-aside.md). |
| Two mutants | One's text stood twice. The other [had only ever been caught by chance](bug-price-mutant-found-by-chance.md). |
| The console refused an approval after a colleague's cut | [It named the version too often](bug-console-approves-colleagues-new-ad.md). |
| A cycle of packages, and a test's list under no key | Both came after the only whole run. |
| A flight that won nothing lowered its price | [Repaired](bug-losing-flight-price-falls.md). |
| The fix of J2 broke the promise that no stream of edits keeps out a write | [Undone](bug-twice-refused-write-undoes-cut.md), and J2 is open. |
| The fix of J5 returned money later | [See its entry](bug-silent-links-write-off-timely-win.md). |
| `ledger restore` gave unsafe advice | [Repaired](bug-restore-advises-going-back.md). |
| b3ad4fd6's nodes can't read the new fields | [Open](bug-second-id-stalls-older-broker.md). Such a fleet is stopped whole to upgrade. |

New testers then found six more regressions in them: [a zero that wiped a price](bug-later-zero-wipes-price.md), [a dropped rejection](bug-console-drops-rejection.md), [an erased win that stayed](bug-lost-profile-keeps-erased-win.md), [a false funnel](bug-funnel-misses-ended-budget.md), [copies that filled a disk](bug-spool-copies-crowd-out-other-shard.md) and [sums that filled the heap](bug-spool-sums-keep-wins-unpacked.md). All six are fixed.

**What went wrong.** Eight authors changed formats at once on an overloaded machine, and none ran the rolling upgrade or finished the mutants. `AppendedFieldTest` now finds most of the first kind in seconds. Run both long tests after each change of a format all the same.
