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
- After two refusals a waiting sender's write goes without a fence, so that no stream of edits keeps it out.

We considered sending no fence while the sender is seen to wait, which would never cost a second commit. A freeze between that look and the send would then undo a pause, and `admin_frozen_import_undoes_cut` is such a case.

**What no node can tell.** A bare request that a proxy or the network held back is the same bytes at the same moment as a new one. The same goes for a freeze under 75 ms, and for a sender that closes at once and has left. A late cut is made, since it is the same as a new one that promise 5 must obey.
That is a change: a woken node used to drop a cut or stop whose connection was closed. `edits_woken_behind_queue` asked for that, and now checks a resume and a start in their place.

## Cost

Marks take 48 bytes a campaign in memory, where the per-replica ones took 24 to 80, and 6 to 18 in a snapshot. A write that changes nothing is now always one commit, and an import of unchanged rows takes one for each 10,000; [the imports' entry](imports-share-one-window.md) has the times.
A write without a fence takes a second commit if it loosens a part that was set through another node, and its own has yet to hear of that.

`Sender`, `LastSet`, `Freshness`, `Change.Manner` and the approval of late sends in `BlockingEdit` are gone. Format 6's two rules are in `released.UnfencedEdits`. The code did not shrink as hoped, since positions had to be carried to every answer.

**Tests.** `FencesTest`, `GivenUpEditsTest`, `StalledNodeTest`, the simulator's `LATE_EDITS` with nine mutants, which seeds 0 to 6 find, and `edits_fenced_and_raced` on real processes. The fence that a node supplies is tested only against books in memory and on real processes, not in the simulator.

## A refused write was made afterwards

An independent tester, which was a model, recorded a fenced raise to $5 that got 412, and then took effect as a cut of another caller's $9. A follower sends a small command again after 0.6 s, because the books apply a key once. But they forgot refusals, so that a caller may try again, and judged the second copy afresh. `record_refused_write_is_made` showed it in 6 of 8 rounds.

The node could have withheld a refusal until all its copies had answered, but a lost copy would then turn an ordinary conflict into 503. So each proposal now has a random `attempt`, which its copies share, and the books keep a refusal under that number as they keep a success under the key. A caller's retry is a new attempt. Format 6 has no place for the number, so it keeps the fault until the upgrade. The simulator's edits carry no attempt yet.
