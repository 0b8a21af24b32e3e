# Settings that nodes must agree on

**Problem.** Each bidder took `exp` from its own fleet file, and the ledger took its hold from whichever replica led. With 1800 s in one bidder's file,
an outside check got bids that promised 1,740 s on money that was freed at 300, and was billed twice the budget. A change of leader could flip the hold too.

A permit now names the window, which settles the bidders. For the ledger's own value we weighed these, and built the last:

| Option | Why not |
|---|---|
| Fix it at `ledger init`, and change it with an admin call | The fleet file would then say one thing and the fleet do another, and editing the file and restarting would silently stop working |
| All replicas must agree | One dead machine would block the change |
| **Each replica's file is a vote, sent with its wall time, and a majority decides** | Chosen. No leader can flip it, it needs no new command, and a restore takes the file's value |

Shortening the window used to stop all closings until the bids under the longer one were due. The simulator showed that this held money that was nearly due for a second whole
window, and again with each further change. The books now remember which stamps had which window. We could not free the newer bids sooner: money is reported under the newest
stamp that it may have been spent under, so an account's periods must close in order. [That has since been solved](own-windows.md).

We looked for relatives. The horizon and the win log's retention go by the same vote. The number of shards can't change, so a node whose file has another stops. Before, such a bidder
answered 403 to real wins, and such a ledger node would have put new campaigns in the wrong shard. Signing keys and exchanges' settings stay in the file.
