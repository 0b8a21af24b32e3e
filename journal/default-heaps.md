# Default heaps, and imports that bidders can't hold

## The problem

The JVM takes a quarter of the memory as its heap, and the launcher left that alone. So the manual's 1 GB gave a bidder 256 MB, and 40,000 campaigns with three ads of 1.5 KB ended it. Every bidder holds every campaign, so one import could end them all, and again at each start.

## The share

Every role now gets 60%. That leaves a bidder in 1 GB about 400 MB for code, buffers and threads, and gives a ledger in 8 GB the 4 GB that the manual asks for. The same bidder is then ready at 528 MiB resident.

Naming a percentage makes the JVM drop its cap of 32 GB, and with it compressed pointers. Naming `UseCompressedOops` too restores the cap, under ZGC as well. So on a machine of 128 GB nothing changes. The launcher names neither if the operator has set a limit, in any of the three variables.

A bidder also kept every definition that had arrived and was not yet indexed, which in a large import was most of them. It now fetches no more while 16,384 wait.

### What the share cost

We took the share for a limit that a node would reach only if it needed to. In a full-size run, two brokers on one machine of 16 GB each grew to 6 or 7 GB during a storm of new leases, and their collections spent their time in the kernel. Under the old quarter each would have stopped at 4 GB. G1 grows a busy heap towards its limit, and two shares of 60% promise more than the machine has. So the default suits one node to a machine or container, and nodes that share one each need an `-Xmx`. We did not measure how much the heaps added to the storm.

## The refusal

| Option | |
|---|---|
| A setting in the fleet file | It would be wrong whenever a machine differs from it |
| A rule in the books | Bidders come and go, and the books must not depend on what is not in the log |
| The bidder's free heap | It swings with the collector, and lags a run of imports |
| **The smallest running bidder's limit, against an estimate** | The bidder names its limit in its status, and the node that checks the file compares |

The estimate is 100 MiB, 1,200 bytes a campaign, and 1.25 times the stored bytes. It is fitted to the generator's campaigns:

| Campaigns | Live after a full collection | A heap that worked |
|---|---|---|
| 40,000 | 98 MiB | 200 MiB |
| 400,000 | 785 MiB | 1,100 MiB |

On real processes, a bidder with 200 MiB and 40,000 campaigns had an import of 30,000 more refused, as needing 252 MiB.

## What it does not cover

- Two imports that are checked at once. `HeapNearlyFull` is for those. Single campaigns and models were [added later](bug-single-edits-outgrow-bidders.md).
- A bidder that is down, or starts later. Brokers' and ledger nodes' heaps.
- Rewriting every campaign of a nearly full bidder, which holds old and new rows for a moment. That was not measured.
- Campaigns whose ads repeat each other take less than the estimate, so they may be refused early.
