# Racing edits of an order ran a ledger node out of memory

**Found by** the set-up of `stress_order_changes_kill_node`, in the [run of all scripts](operators-scripts-of-0.4.0.md) before 0.4.0.

**How it showed.** 100 writers cut the budget of one order with 5 KB of labels. A node with 2 GB of heap exited in both runs, after 3,900 and about 9,000 edits. Every replica holds the same memory, so all would.

**Cause.** The books remember each attempt's result for ten minutes, so that a copy of it gets the same answer. Campaigns were left out of that memory, but advertisers and orders were not.
Cuts that arrive out of order are raises, and are refused and tried again. After 1,189 edits the books held 19,902 results, each with the whole order, though a repeat reads only the kind of its outcome.
0.3.0-beta.3 kept the copies too. We take it that df947cf9, which raised the limit of attempts from 50 to 250, brought it out, but did not run the script on that release.

**Wrong guess.** Ratis's cache of replies had as many entries in the histogram. Its replies are empty.

| Option | Why not, or why |
|---|---|
| Share equal results in the heap | Each version would still have a copy, and a snapshot would have them all |
| Queue one node's writes to an order | Several nodes still race, and a pause would wait in the queue |
| **Leave the order out** | The field is optional, and no build reads it. No result changes, so it needs no revision |

Reading a snapshot drops an earlier release's copies, so that replicas hold the same bytes whichever snapshot they started from.

**Test.** `GroupTest.anAttemptIsRememberedWithoutACopyOfItsOrder` failed first: 100 refusals added 520,400 bytes to the books, and now add under 5,000. The script passed, with 11,232 edits made and 768 given up with 409.

**What remains.** Such a race still writes about 17 log entries for each edit, and each has the whole order.
