# The keyed repeat of a change of members undid a later one

**Found by** a model that read the code.

**How it showed.** In `ledger_keyed_repeat_removes_member`, a member was removed under an `Idempotency-Key` and added again. The repeat of the first call removed it again.

**Cause.** The calls under `/v1/ledger` passed the key over, in the belief that naming a state to reach makes a call safe to repeat.

**Fix.** A keyed `add`, `remove`, `replace` or `confirm-time` looks its key up in the first shard, and notes it there before it answers. The note is an edit of no campaigns, which format 7 already remembers by its attempt. Refusing keys was tried earlier and taken back, as the last release's commands send one.

**Not done.** `vouch` runs with no majority, so it can note nothing, and `settle` does not note its key. A call whose node died between the change and the note is not remembered, and had no answer.

**Tests.** That script, which failed first.

**Cost.** One more commit. A node that removed itself under a key answered 503, which has [its own entry](bug-keyed-removal-gets-503.md).
