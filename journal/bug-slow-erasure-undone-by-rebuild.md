# A rebuild undid part of a slow erasure

Two independent testers, which were models, froze a ledger node for 4 s with erasures under way, and meanwhile added the same users to a live audience or had them win capped bids. The erasures got 200, and the store dropped those entries. After a restart of the profiles node, 13 of 572 users were targeted again (`users_rebuild_revives_member_after_slow_erasure`), and up to 73 were capped again (`users_rebuild_counts_win_that_erasure_ended`).

**Cause.** There were two rules. A running store lost all that came before the erasure in the log, and a rebuilt one all that its dates covered. The route chose those dates before the commit, 1.5 s ahead, so any longer delay parted the two.

| Option | Verdict |
|---|---|
| Have running stores go by the dates too | A store keeps a win's notice time, and a rebuild goes by its bid's. They would differ the other way, in which an erased win stays |
| Refuse an erasure whose date has passed | A slow ledger would then never erase |
| Date it after every other user's erasure too | One false date would spread to all later erasures, and from them to additions |
| **The books raise its dates to their own time plus 1.5 s** | Chosen. No row that they hold has a later date |

**Fix.** From format 10, `UserEdits.datedAtItsPlace` does that, and also keeps one user's dates rising when two erasures race. The call now waits from its commit, and not from its start, so that it still covers nothing that follows its answer.

**Test.** `RebuildTest` runs 40 seeded histories of erasures, additions, pixels and wins, each held up at random, with a restore and an erasure that is handed in. At every feed it compares a running store with a rebuilt one. Before the fix 38 seeds failed. All 40 take under 2 s. Its restore loses no rows, and it has one shard and no uploads.
One test of `UserBookTest` dated an erasure in 1970, and now dates it near the books' time.

**Cost.** The call takes one commit longer, and the books do one more look-up for each hash.

**Left, by reading.** The dates come from the first shard's time. Just after that shard has stood still, its time trails, and another shard may hold a capped win from the last half second of the stores' seals. If an erasure that was held up by the same stall commits before the time is put right, a running store may lose that win while a rebuild counts it. That only holds bids back, and additions can't meet it. Dating every erasure 3 s ahead would close it, and would make each call over a second longer.
