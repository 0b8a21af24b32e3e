# What a plan relies on

**The problem.** Three releases each added a part to the list that a write pins, and testers then found [the next gap](bug-stale-plan-undoes-confirmed-write.md). Two demands pull against each other. A write must be what it would have been on the latest state, and a cut must get through any stream of other edits.

| Option | Verdict |
|---|---|
| Send every write with the version that it was planned on | Exact, but a stream of price changes keeps a pause out. It is the fall-back before format 10, for the few writes that rely on more than the limits and the rest |
| Catch the replica up before each plan | It ends the lag, but not the race, and a cut would then need the leader |
| Let the books apply the JSON patch | Validation would become a replicated rule, and every later fix of it would need a format |
| Log a digest of the settings that were read | A digest of their JSON changes when a build writes a field otherwise, so old entries would replay differently. A binary one needs code for each field, which is the list that we meant to end |
| **Log the names of those settings** | Chosen |

**How it works.** In every case that needs it, the write leaves those settings as they were. So the campaign that it carries already has the values that it saw, and the guard adds only names, such as `targeting.countries`. The books write both campaigns as JSON and compare them there. One build writes both sides, so the result can't depend on the build, and a new field needs no code. They unpack a campaign only if a list or an ad is named and the two differ in their details.

`refuse_overtaken` is no comparison of values, since a write that sets a part to its own value counts. The books now judge it by their marks, with the method that the node's check uses.

A group's members are in all shards, and its write is decided in the first. That shard can't judge the others' members. But it can tell whether the write's sender had cause to ask them, and for which zone, so it sends back a write for which that differs. A member that moves at the same moment can still pass, as nothing orders two shards, and its funnel then names the order.

**How we know.** The property test takes its fields from the API's description, and fails if one has no values to write. Its model is 200 lines that know nothing of plans or pins. Rivals run inside the hook before each commit, so a history depends only on its seed.

The simulator's late edits end with 20 s of guarded writes, and a mutant removes each of the two checks of a campaign's guard. The first seed catches both. That phase comes last, so each seed's earlier history is as it was.

## Keys still leave out the path

A review asked for the path in every idempotency key, lest two routes build the same text. We read every route that makes a key, and none can: each names its object, and its kind by a prefix or by the shape of its body. A new derivation would do harm now. A repeat that reaches an older node, or that comes just after `ledger upgrade`, would be taken for a new write and could undo a pause. Looking both keys up would make each keyed edit read the books of every shard. So it waits until commands can carry two keys.

A second reader, which was a model, went through those routes again and agreed. The nearest miss is a model's removal, whose text is its bare name, beside `audience ID` and `user NUMBER`. No model's name can hold a space, so no write is lost by it. A new route must bring a prefix of its own.
