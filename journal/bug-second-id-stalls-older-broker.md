# Nothing refuses a fleet that mixes b3ad4fd6 with a later build

Found by an independent tester, a model. State: Open. It needs a fleet that runs b3ad4fd6 at format 8, and an operator who rolls it, though CHANGELOG.md says to stop it whole. A roll from 996f03a2 passes.

**How it showed.** In `users_second_id_stalls_older_broker`, the bidder is upgraded first, and wins for two `eids` ids. The broker closed the link again and again. That notice got 503, as did two of five for an uncapped campaign. All six wins were on record after the roll. With `--control` the fleet is stopped whole, and every notice is taken.

**Cause.** b3ad4fd6 claims format 8, to which later commits added fields and rules. Its `NoticeRun` refuses the new numbers.

**The worse relative** is known only by reading. A ledger node of b3ad4fd6 passes over the fields that switch on the new rules, such as a step's revision. So it would apply a later leader's entries by the old rules, and its books could part from the others' in silence.

**Why no handshake refuses it.** 996f03a2 must connect, and in both handshakes it sends just what b3ad4fd6 does: the protocol `tamberlane-lanes` on links, and the same origin header in Raft. We compared the two commits' sources.

| Idea | Why not |
|---|---|
| Demand a new header or protocol name once the shard is at format 8 | A node learns the format only from its log or its first reply, so a starting node is open meanwhile. And 996f03a2 would be kept from the reply at which it exits with a clear message. |
| Judge a peer by the newest format in its status reports | Those come after the link carries notices, and do not cover Raft. |
| Call the additions format 9 | That is sure, as b3ad4fd6 then exits by itself. But it moves every gate of this release, and both builds are unreleased 0.3.0-beta.3. |

**Lesson.** Raise `Format.NEWEST` whenever the last one has reached the main branch.
