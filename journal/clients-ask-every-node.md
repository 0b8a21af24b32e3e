# Our clients ask every node at once

**The problem.** When the leader's region was lost at full load, four of 41 cuts took over 2 s from their first attempt. `tamberlane cut` tried the nodes in turn, and each of the two lost ones cost it 0.6 s. The console and `bidding stop` went on to one more node each 0.5 s, and the other commands waited 5 s for a frozen one.

**The decision.** The first node has 0.15 s, and then all the others get the same request under the same key. Any order of asking in turn pays for each lost node, and a client can't know which they are. Nodes that answer 503 are asked again every 0.25 s for 3 s, since an election can make all of them refuse.

The price is up to five embargoes and five log commands for one edit, because a commit across regions takes longer than 0.15 s. These clients edit at a person's pace.

**Imports.** Sending a file to all nodes had two faults on paper. A node that planned after another's commit would report every row as unchanged, and a copy that woke late would cut again after a raise.
So a file of up to 64 KiB under a key is one command a shard, whatever the books hold, and its key is made from its rows. The books then answer a copy with the first one's outcomes. A file over 4 KiB goes to the others only when its node fails or leaves a probe unanswered, so that imports on slow links don't multiply.
A larger file still goes to one node, as [it may be what brought that node down](bug-72-import-waits-for-frozen-node.md).

**The console** sends each click once, with its fence and a condition on the field that it changes. A Pause names no version: one that did could be kept out by any other edit, and may not be sent again. So a Pause that was held up at the only node in reach still applies, over a later Resume.

**A wrong guess.** We thought that this was enough for imports, and it was for frozen followers. But with the leader's region cut off as the command started, a pause took up to 4.4 s: its fence, its check and its commit all waited for the election, and a bulk edit has no embargo before its commit.
So a file of up to 4 KiB takes its fence from `/v1/nodes`, which needs no leader, goes to all nodes as a stop does, and `UrgentRows` embargoes its campaigns on arrival.

**Measured** on four processors, with five nodes in four regions. The leader's region is cut off and listed first. Times run from the start of the command's JVM to the last bid in another region, so they include its start-up.

| | Seconds |
|---|---|
| `bidding stop` | 1.5, 1.3, 1.8 |
| An import of one pause, before the embargo | 2.9, 4.4, 1.1 |
| With it | 1.8, 2.0, 1.9 |

**Tests.** `FrozenNodeTest`, `OtherNodesTest`, `ConsoleTest` and `edits_fenced_and_raced`.
