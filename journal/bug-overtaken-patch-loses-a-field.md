# A patch was acknowledged, and only half of it was made

**Found by** the [promise check of 0.4.0](promise-check-of-0.4.0.md), on seed 7610, in one of that run's 1,190 edits of campaigns and groups. Three writers raced on one campaign. A patch that set a name and removed both fees got 200. Its version had the new name, and the fees that another patch had set a moment before.

**Cause.** All settings without a part of their own are merged as one, the *rest*. A write that had been stale twice, and would leave the rest as it found it, stopped naming the rest. That was meant to let a pause through a stream of edits to the targeting, but it applied to every write. This one was planned just as the campaign had no fees, so it was sent as a bare renaming, and a rival set the fees first. Orders and advertisers had the same rule.

| Fix | Verdict |
|---|---|
| Always name the rest | A stream of other edits could keep a pause out |
| Read the result, and write again if a field is missing | Two versions for one request, and its key is spent by the first |
| Have the books compare only the fields that were named | Exact, but a new replicated rule, and so a new revision |
| **Only a pause, a cut or an earlier end stops naming the rest** | Chosen. Any other write is planned again until it fits, or gets 409 |

**What was left.** A cut that also named a setting at its present value, and was overtaken twice by changes to the rest, was still made without that setting. [Format 10 ends that](what-a-plan-relies-on.md).

**Test.** `OvertakenWritesTest` has a rival move the time zone back and forth. It failed first for a campaign and for an order.

**Wrong guess.** The same record broke the rule on fees 63 times, which looked like a second bug. The judge had found no request for that version, and had taken it to be in force from the campaign's creation.
