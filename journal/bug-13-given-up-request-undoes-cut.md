# A request that its sender had given up undid a confirmed cut

**Found by** an independent tester, which was a model.

**How it showed.** An import went to a node that froze. Its sender hung up, imported at another node, and cut a budget to $5. The first node woke and set $900. A console click did the same to a pause.

**Cause.** Nothing made a request old. A write without a version was applied to whatever was stored, whenever the node got to it. Keys protect only against the same request, and bulk edits had none.

**Fix.** An edit may override only what was committed while its sender still waited. The node reads the books, then looks at the sender, then logs the edit on condition that little has happened since. Each part covers a place where a request can lie:

| It lies | Guard |
|---|---|
| In the kernel, or in planning, and the client has closed | `Sender` asks the connection, after one more pass of the event loop, since the close may be queued behind the request |
| There, with the connection kept open by a proxy | `Stalls` notices that the process stood still for 1 s |
| Between that check and the log | The entry carries a ledger time after which it is late, and yields to a newer write that it would loosen |

A sender who is still waiting has the edit made all the same, on a second try. Writes that only restrict or create are exempt where that is safe, because a cut must hold from its arrival even if nobody waits.

**What was rejected.**

- A deadline alone. The node picks it after waking, so it is fresh. It also leaves a window, which a short freeze on a fast network fits in.
- The version alone. A pause of a paused campaign changes no version, and a late Resume would undo it. And a stream of edits would keep a raise out for ever.
- A mark on each campaign of its last confirmation. It is exact, but unchanged rows of an import never reach the log, and it adds state to every snapshot.
- Refusing everything after a stall. A long collection would then fail an import that only creates, and refuse a cut.

**Test.** `GivenUpEditsTest`, `StalledNodeTest`, `OrderedEditsTest` and `ConsoleTest.aClickThatIsHeldUpDoesNotUndoLaterOnes`.

**Cost.** Format 6 adds about 8 bytes to an edit. Each write that loosens takes a turn of the web thread, and a raise that races with another write takes a second commit. So does the first try at a replica that is over 1 s behind.
A client that half-closes gets 503 for such writes, and an import stops when its client leaves. After a stall of 1 s they get 503 for half a second. Speed was not measured.

**Still possible.** An edit that is already on its way can land within 1 s of ledger time, or longer on a second try. It can then undo a confirmation that changed nothing, or a new price, and on a second try any cut.
And no node can tell that a sender has left if a proxy or the network holds the request back and keeps the connection open.
