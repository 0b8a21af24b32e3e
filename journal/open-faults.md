# More open faults

Readers and testers, which were models, listed these. They have no test, and are too slight or too uncertain for the manual's [known issues](../docs/known-issues.md). The entry [admitted-faults](admitted-faults.md) has the first readers' list as it stood at 76440c80, and [unreleased-features](unreleased-features.md#faults-that-it-saw-and-did-not-fix) has a few more.

- A leader that has read a snapshot just after midnight can let a rush take 1.7% of a budget, and not 1.5%.
- A backup of format 8 is restored by that format's rules, so an empty profiles folder still ends its wait for erasures. The manual [says to take a new one](../docs/privacy.md#erasures-and-restores).
- Permits once lapsed 17 s after the leader's region was cut off, on two processors. That [was not reproduced](stalls-of-a-large-ledger.md#permits-that-lapsed-17-s-after-a-cut).
- A profiles node grew to 3.3 GB in a soak of 40 minutes. Its collector's setting was changed, and seven minutes then showed 297 MB, but the 40 were not repeated.
- Against 76440c80, the tail of a plain bidder's answers was longer in five of six pairs of runs. That is not traced.
- The script `ledger_many_shards_stall` did not get past its set-up when it was last run.
- A reader would call three rows of the [limits](../docs/limits.md) bugs: a broker beside a sole member, the dates of `/v1/changes`, and the rank of a notice's URL.
- The check that keeps a lagging node of the preferred region from leading has no test.
- Six-hour windows with reported losses take about 3.6 GB of the ledger's heap at full load, which [Sizing](../docs/sizing.md#ledger) allows for.

## What became a limit

Before 0.4.0, each fault on this page that a user could meet got a fix, or a row and a test in the known issues. These went to the [limits](../docs/limits.md) instead.

| Case | Why it is no bug |
|---|---|
| Prompt wins hide slow ones | The ledger [sees the same](bug-16-slow-prices-defeat-pacing.md) in both cases |
| A spool file is dead in both copies | Its wins will be billed, so their money is not free |
| A loss that the ledger can't take is dropped | Its money returns when the window ends, as if the loss had not been reported |
| A stream of cuts stops a group's rounds | A round that ran on a shard's older budget could pass the cut one |
| `/v1/changes` dates an edit by a time that stood still | The ledger has no other time that it can believe |
| A new broker doubts a sole member | That member [may be an old copy](bug-new-broker-trusts-old-machine.md) |
| An empty node waits for the history, but `/readyz` not for old wins | It must catch up before it answers. But the wins can be terabytes, and it votes rightly without them |
| `/healthz` opens only after loading, a large store takes hours to rebuild, and floods delay others | They are costs of size, and give no wrong answer |
