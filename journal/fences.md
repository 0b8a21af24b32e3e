# Late edits are fenced by what their sender read

**The problem.** A write that got no answer can commit at any later time, and undo a pause that was confirmed meanwhile. [Five rounds of fixes](bug-13-given-up-request-undoes-cut.md) had the node guess whether the sender still waited, from its connection, its own stalls, ledger time and two minutes of per-replica marks.
Four known issues were left: a resume on its way undid a pause that changed nothing, an import's unchanged rows protected nothing, clients that half-close got 503 for two minutes after any edit, and a raise after a cut took two commits.
A tester, which was a model, then found that the console sent a Resume again after its 412, without its version, and a paused campaign spent.

**The decision.** The sender says what it had read, and the books judge. Each shard counts its writes, and its snapshot keeps for each of a campaign's five parts the count at which a write last named it. A write with a fence is refused if it loosens a part with a later count. That is exact wherever the request lay, so the simulator can demand both directions: no late write gets through, and no other is refused.

| Option | Why not |
|---|---|
| Versions alone | A pause of a paused campaign changes none, and a stream of prices keeps a Resume out. That is what drove the console to resend |
| Raft's index as the position | The books don't know it, the simulator has no real one, and a restore starts a new log. A count of edits with the epoch's tag needs nothing from outside |
| One number for all shards | It needs a clock that shards share, and wall clocks decide nothing about money. A vector takes about 15 characters a shard |
| Marking only writes that tighten | A late raise to $9,000 would replace a confirmed raise to $200 |
| A mark for each field of the targeting | The books don't parse it, and can't tell which changes loosen. Any change of the rest counts |
| A bitmap for unchanged rows | One row of campaign 400,000 would take 50 KB. Differences of numbers take a byte a row |
| Marks in the campaign's own page | An unchanged import would copy every page, creatives included, while a snapshot is written. They have pages of their own, by number, so other things with numbers can use the same class |

An unchanged row is a claim that the campaign was as its import read it. A late resume could land between that read and the mark, so a sixth count says when the campaign last changed, and such a row is written in full. Going by the five marks would have made two imports of one file send each other down that path.

**Which position an answer carries.** It must not be ahead of what the answer shows, or a pause that was applied in between would count as read. So a call notes the position after it catches up and before it reads, and a write's result carries its own. Taking the leader's position after the entry was rejected, as a pause later in the same entry would be inside it.
It should not be behind either, or a client's second write is refused for its first. A follower answers before it has applied its own write, so the node also remembers its results.

**The stop switch** is judged by the first shard alone. A start first copies every shard's newest stop there, and a copy marks the switch.

## Callers without a fence

They must stay safe from a frozen node that wakes, so we could not delete all the guessing, as we had first planned. The node now gives such a write a fence of its own: what it had seen when the request came. Only if the books refuse does it ask whether the sender still waits.
A wrong guess therefore costs nothing unless there really is a conflict, which let the shortest stall fall from 1 s to 75 ms.

- A woken replica catches up before the request is read, so the position on arrival is too new. `Stalls` keeps the one from before each stall, sampled every 25 ms and after each answer.
- Its clock leaves stalls out. Otherwise a second stall would make the first look old.
- A client that half-closes does so with its request, and one that gives up waits first. That tells them apart at a node that is awake, and lets the first kind through when its node's replica merely lagged.

We considered sending no fence while the sender is seen to wait, which would never cost a second commit. A freeze between that look and the send would then undo a pause, and `admin_frozen_import_undoes_cut` is such a case.

A late cut is made, since it is the same as a new one that promise 5 must obey.
That is a change: a woken node used to drop a cut or stop whose connection was closed. `edits_woken_behind_queue` asked for that, and now checks a resume and a start in their place.

## The first form of that fence was weaker than what it replaced

An independent reader, a model, found three cases that 3ed93135 refused and the new code made, and we found a fourth. Sixteen cases of `GivenUpEditsTest` failed on them.

| The write | Why it got through | Now |
|---|---|---|
| Waited unread at a busy node, or through a freeze under 75 ms | Its fence was from when it was read, and only a stall made the node look at the sender | The node always looks, with one `getsockopt`. A closed connection gets the position of 2 minutes ago |
| Its sender closed at once | That looked like a half-close, which counted as waiting | The node asks the sender's host |
| Was held up before `ledger upgrade` | It no longer expired, nor was it checked before a late send | Both are back |
| Was held up on its third try | That try had no fence, for ever | It keeps its fence, after a grace of 0.25 s of ledger time |

The common cause was that the node tried to date a request, which it can't. It can only prove that the sender was still there at some moment, and the fence must come from before that moment.

[We had argued](bug-13-given-up-request-undoes-cut.md#clients-that-half-close) that no rule can serve a client that half-closes and refuse one that has left, as both send the same bytes. That was wrong, since they differ in what they do with ours.

| Way to tell | Verdict |
|---|---|
| None: refuse both for 2 minutes after an edit, as 3ed93135 did | Safe, but `nc` can't resume what it has just paused |
| Date the request by the kernel's time of arrival | Mends the busy node, but not a request that the network held back along with its close |
| Send `100 Continue`, or the status line's first nine bytes | Draws the reset, but simple clients take their first read for the answer |
| A keep-alive probe | A closed socket acknowledges it too |
| **One byte of urgent data** | A closed socket resets, and an open one acknowledges it and keeps it out of the stream. A middlebox that clears the flag would put a line feed before the answer, so it is sent only where the answer would otherwise be 503 |

A proxy that passes a close on as a half-close acknowledges the byte itself. So the old conditions stay beside the probe, and the 0.1 s between request and close are now also timed by the kernel, which a busy thread can't shorten.

### What no system could do

- **A close that has not arrived.** A request that a proxy or the network held back, on a connection that looks alive, is the same bytes at the same moment as a new one. Only the sender can say otherwise, and that is what a fence is.
- **A write that keeps being overtaken.** Between the last look at the sender and the commit lies at least the way to the leader. Cuts must not wait, and a steady stream puts one into every such gap. Either the write never commits, or it overrides a cut that may have come after its sender left. We tried to close the gap with a reservation in the books, on paper: cuts would wait for a node that may be frozen, and a campaign would take one write in two commits. So the gap stays, after two refusals only, and is at most twice what the write needs, or 0.25 s. We [later chose the other side](bug-twice-refused-write-undoes-cut.md#the-fix-in-format-9): such a write gets 409.
- **Before the upgrade,** replicas of 3ed93135 must apply each entry alike, and they keep no trace of a pause that changed nothing. Expiry is all that they can judge.

## A fenced write got 412 though nothing was set since

`record_check` found 2 such refusals in 536, both of bulk edits. There were two causes, each a pair of reads with an entry applied in between, and `FencesTest` now applies one there.

- A row was planned against one read, and judged by the marks of a second. A raise to $900 in between made a row of $200 a cut, which was refused as a raise from $100. The check now passes a campaign that has changed since its plan, and the books judge it. This one is peculiar to bulk edits.
- A `GET` noted its position before it read, so it could show a write that its position lacked. Both now come from one read.

## Cost

Marks take 48 bytes a campaign in memory, where the per-replica ones took 24 to 80, and 6 to 18 in a snapshot. A write that changes nothing is now always one commit, and an import of unchanged rows takes one for each 10,000; [the imports' entry](imports-share-one-window.md) has the times.
A write without a fence takes a second commit if it loosens a part that was set through another node, and its own has yet to hear of that.

`Sender`, `LastSet`, `Freshness` and `Change.Manner` are gone. Format 6's two rules are in `released.UnfencedEdits`. The code did not shrink as hoped, since positions had to be carried to every answer.

**Tests.** `FencesTest`, `GivenUpEditsTest`, `StalledNodeTest`, the simulator's `LATE_EDITS` with nine mutants, which seeds 0 to 6 find, and `edits_fenced_and_raced` on real processes. The fence that a node supplies is tested only against books in memory and on real processes, not in the simulator.

## A refused write was made afterwards

An independent tester, which was a model, recorded a fenced raise to $5 that got 412, and then took effect as a cut of another caller's $9. A follower sends a small command again after 0.6 s, because the books apply a key once. But they forgot refusals, so that a caller may try again, and judged the second copy afresh. `record_refused_write_is_made` showed it in 6 of 8 rounds.

The node could have withheld a refusal until all its copies had answered, but a lost copy would then turn an ordinary conflict into 503. So each proposal now has a random `attempt`, which its copies share, and the books keep a refusal under that number as they keep a success under the key. A caller's retry is a new attempt. Format 6 has no place for the number, so it keeps the fault until the upgrade. The simulator's edits carry no attempt yet.
