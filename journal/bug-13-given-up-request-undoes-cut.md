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
An import stops when its client has left and 2 s have passed. After a stall of 1 s they get 503 for half a second. Speed was not measured.

## Clients that half-close

That fix refused every write that loosens from a client that shuts its sending half and waits, as `nc` does. b6e10370 made those.

**No rule can give both.** Take two runs. In one, a pause is confirmed, and then a client sends a resume, half-closes and waits. In the other a client sends the resume and closes, the network holds both back, and then the pause is confirmed.
The node reads the same bytes and the same end of stream at the same moment. The first must be made, and the second must not. Ordering an edit by what its node had seen on arrival makes both, and undoes the pause.

**So the refusal was narrowed to where the runs can differ.** A closed socket's data is resent for about 100 s at most. Each replica keeps, outside its snapshot, when each of a campaign's five parts was last set (`LastSet`).
A write whose connection is closed is made if it alters no part that was set in the last 2 minutes, by a replica that has caught up, and within 2 s of its arrival. A replica that has loaded a snapshot takes everything as set then.

- Marking only cuts was rejected: a given-up raise to $9,000 would have replaced a confirmed raise to $200.
- An edit that changes nothing is logged as a read, so a read marks every part. A lagging node's own read then blocked the edit that it was planning, so it catches up first.
- The unchanged rows of an import leave no mark. That is why a long import still ends when its client leaves, and why a node that stood still refuses all that loosens.
- Writing the answer's first bytes would draw a reset from a socket that is really closed. But a proxy acknowledges them itself, and the status line has only nine bytes to spend. It was not tried.

`GivenUpEditsTest` had six cases fail first, and `edits_half_closed_refused` passes. It costs 24 bytes a campaign, and 56 more once it is edited.

## During an election

A second tester, also a model, gave up a resume while the shard had no leader, and paused the paused campaign at another node. The resume was then sent to the new leader, up to 6.7 s after its sender had left.
All three guards missed it: the sender was checked only before the first send, ledger time stands still without a leader, and the pause changed no version.

Now `BlockingEdit` wakes its caller before any send that comes over 0.5 s after the last check. A cut is not asked again, since a pause that nobody waits for must outlast an election. So it can still replace a raise that waited for the same leader.
`edits_given_up_in_election` shows it on real processes, and `GivenUpEditsTest` has both rules.

## Behind a queue

The same tester queued 3,500 connections ahead of three edits at a frozen node. Accepting them took longer than the half second after a stall in which requests count as old, so a raise undid a confirmed cut.
Now a connection's first request is dated from when its port began on that unbroken queue. A longer fixed window would only have moved the number. `edits_woken_behind_queue` shows it, and `StalledNodeTest` has the rule.
A later request on a connection that was kept alive is still dated from when it is read.

## A creation that was held back

A creation marked no part, so that a client which half-closes could edit its new campaign. But a first try at creating it, held back by the network, then replaced what a second try had created.
Now a write from a closed connection that names the advertiser, as every creation must, is refused for 2 minutes after the creation. Patches that don't are made as before. So is one with `If-Match`, which can create nothing: a tester found that refused at first (`edits_half_closed_after_creation`).
`GivenUpEditsTest.aCreationThatIsReadOnlyAfterItsSenderLeftUndoesNoLaterOne` has it. Two cases of an older test expected such a write to be made, and now wait out the 2 minutes. It costs 8 bytes a campaign.

Marks for an import's unchanged rows were weighed again, and not built. Only the log reaches every replica, so an import of 40,000 rows that changes ten would take 41 commits and their holds, in place of one.
One mark for the whole shard is cheap, but an import every minute would then refuse half-closed raises for good.

## Why the rest conflicts with other promises

Each case has two runs that the deciding node can't tell apart, and a promise that fixes the answer in one of them.

| The given-up request | Looks the same as | Which must be made because |
|---|---|---|
| A raise that a proxy held back on an open connection | A raise that was just sent | Any valid edit is |
| A raise whose sender left after the node's last check | One whose sender still waits | No other write may keep a patch out. Yielding on every try lets a stream of edits do that. |
| A cut that lay in a frozen node, on an open connection | A cut that was sent after the raise, to the same frozen node | A cut holds within 2 s of the node's waking, through other edits |
| A pause that waited for a leader, and commits after a resume | A pause that arrived after that resume, whose sender does not wait | The same, through elections |

The first needs something from the client, which a version or a key gives. Two can be narrowed. The first try of the second could yield to a pause that changed nothing, if snapshots kept `LastSet`.
The last could be ordered by arrival, if an edit waited for the earlier holds on its campaign. We built neither: each makes more edits wait for others, and leaves the case open.

## Still possible

Each has a test whose name starts with `knownIssue`.

- An edit that is already on its way can land within 1 s of ledger time, or longer on a second try. It can then undo a confirmation that changed nothing, or a new price, and on a second try any cut.
- No node can tell that a sender has left if a proxy holds the request back and keeps the connection open. For the same reason a cut that lay in a frozen node is made: refusing it would fail a sender who waits, and making it spends nothing.
- A raise that races with a cut takes a second commit. The log can't ask whether its sender still waits, so it must come back to the node that can.

## The simulator lacked the rule

Fresh seed 149010226578426 reported a bid 5 s after a confirmed pause. An earlier edit had sat in the model's planning queue through a freeze of 20 s, and was then sent and acknowledged.
The product refuses it (`StalledNodeTest`), but the simulator stands in for the admin API, and did not. It now does, for an edit that loosens anything, and no check changed. Seed 149010226600155 had the same cause.
We first refused all that cut nothing, and an independent reader, a model, saw that this took creations and lower prices out of the model.
Seed 55096601847673 then showed that one which changes nothing must go too: the product logs it as a read, where the model wrote it over a later pause.
