# Which edits a full node refuses

A node that gets more edits than it can commit must refuse some, and [never a cut](bug-crowd-of-edits-gets-cuts-refused.md). All figures are of a follower on one processor with the first-tier compiler, in three regions, on a busy machine, with one run each. Its best rate is about 1,000 edits a second.

## No edit waits for a place

An edit that may forbid a bid needs its embargo within 0.34 s of its arrival. So it could wait only with an embargo, and the upkeep of those was the fault. A small edit therefore takes a place at once or gets 503.

## Two kinds were not enough

We began with raises and cuts. But the tester's tool writes random budgets, so half of its crowd are cuts, and would fill their room. So an edit that leaves over half of what is left is a *trim*, with a room between the two. Nobody can halve a budget for long.
An edit is judged only when the first room is full, since that needs the books, and an embargo must not otherwise wait for them.

## How large a room is

| Tried, with 2,400 connections | Commits a second | Of ten cuts |
|---|---|---|
| Up to 1,024 places in each of two rooms, less one for each slow edit | 57 | All refused |
| The same, with a carrier for each processor and not 68 | 900 | All made, in up to 2.3 s |
| Few places whenever a request waited 50 ms for its thread | 892 | All made, in up to 2.5 s |
| Few places whenever 32 virtual threads are ready to run | 447 | Six refused |
| 256 and 128 places, which grow slowly while edits take under 0.6 s | 664 | All made, in up to 0.9 s |
| The same, growing faster | 776 | All made, in up to 1.5 s |
| 512 and 128 places, with 1,250 refusals a second | About 500 | All made, but two of 15 bid on past 2 s |
| 256 and 128 places, with 1,000 refusals a second | 733 | All made, in up to 2.4 s |
| **The same, with 625 refusals a second** | 1,096 | All made, in up to 1.5 s |

We expected the scheduler's queue to show an overload. It did not: dumps had most edits waiting for the edits' thread, and the rest at four different locks. Only an edit's whole time shows them all.
A room shrinks only once it has overflowed, so a slow ledger, or a stall of 0.3 s, refuses nothing while at most 512 edits are under way.

The carriers mattered most. We did not take the spare ones away for good, because a disk that hangs can hold many of them. They go only while a crowd is coming in.

## Refusals are spaced

A refusal costs about a third of an edit, and the tester's tool comes straight back. So refusals leave 1.6 ms apart, and less on eight or more processors. A lone one waits for nothing, and one of 2,400 for about 3 s. Quicker refusals made the cuts late, as the table shows.
Refusing at once and then pausing the connection would look quicker, but would hold back a cut that came next on it. A connection that waits for its refusal gives way to a newcomer when the port is full.
