# A crowd of edits got every cut refused

**Found by** an independent tester, which was a model. With 2,400 connections of edits at a follower on one processor, all 15 cuts got 503 after 7 to 13 s, their campaigns bid on, and the node committed a sixteenth of what it did with 200.

**Cause.** Every waiting edit had an embargo, which was sent to each replica ten times a second, under a lock that votes needed too. The links' thread shared its processor with 68 carriers of virtual threads, so notes were read after their 0.34 s, and the refused edits came back.

**Fix.** [Rooms](rooms-for-edits.md) bound the edits that are under way, and one that finds no place is refused before it has an embargo. Beside that:

- A node's own edits run on one thread, with no lock. Votes and other nodes' embargoes stay on the links' thread, and share only the board with them.
- Beyond 32 embargoes, each is repeated every 0.4 s and not every 0.1 s, and a silent replica is not told again of those that have ended.
- While a crowd comes in, the node keeps only the carriers that its heavy calls need.

An embargo that is under way still costs its own messages, so the upkeep is bounded by the rooms and is not constant. One message for all of a node's embargoes would need a change to the protocol that makes permits safe, and was not built.

These are single runs at a follower on one processor, with a cut each second from the crowd's first second on. The first two rows are from just before the last tuning, which concerns only refusals.

| Connections | Commits a second | Slowest answer to a cut | Last bid after a cut | Typical refusal |
|---|---|---|---|---|
| 200 | 517 | 0.42 s | 0.22 s | None |
| 400 | 990 | 0.49 s | 0.30 s | None |
| 2,400 | 1,096 | 1.52 s | 1.23 s | 2.8 s |
| 10,000, of which the port kept about 2,470 | 948 | 0.72 s | 0.47 s | 2.8 s |

No cut was refused, and five other campaigns had no gap in their bids. The tool did not dial again when its connection was closed.

**Tests.** `EditCrowdTest`, `EditRoomTest`, `UrgencyTest`, two cases of `QuorumTest`, and the script `stress_edit_flood_gets_cuts_refused`.

**Cost.** Over 512 raises at once at one node now get 503, where up to 2,048 more used to wait, and in a crowd that 503 takes seconds. In a crowd, a cut that waits for an election outlasts a pause of its node of about 0.35 s, and not 0.75 s.

**What is left.** A crowd of deep cuts can still exceed what a node commits. With 2,400 connections that each cut campaigns to zero, on one processor, 2 of 10 other cuts got 503, before the last tuning.
