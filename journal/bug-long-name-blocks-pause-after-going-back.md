# A name that is accepted before the upgrade makes 996f03a2 refuse a pause

**Found by** an independent tester, a model, with `ops_long_name_blocks_pause_after_going_back`. It breaks G8 and R27 in a mixed fleet, and after going back.

**How it showed.** Before `ledger upgrade`, a new node gave an order a Hindi name of 100 letters and 200 combining marks. A node of 996f03a2 then answered a cut and a pause of it with 400, "name is longer than 255 characters".

**Cause.** `Value.line` no longer counts combining marks, whatever the format. 996f03a2 checks a group's stored name again at every patch.

**Suggested fix.** Until format 8, hold a name that a write newly sets to the old limit.

**State.** Open.
