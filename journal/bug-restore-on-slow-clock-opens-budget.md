# A restore under a slow clock gave a spent campaign a second budget

**Found by** an independent tester, a model. It was a regression, as 996f03a2 passes the script.

**Promise.** No leap of wall clocks opens a day's budget unless an operator confirms it. `docs/guarantees.md` makes an exception for restores, but until then they never took the time back.

**How it showed.** In `ops_restore_on_slow_clock_opens_budget`, a new campaign spends its $5, and its backup is restored under a clock that is a day slow. It was billed $10 within minutes, in two runs of two.

**Cause.** The first clocks that agreed after a restore took the time back, with no `--back` from an operator.

**State.** That change is undone and the script passes, so [the older bug](bug-restore-keeps-false-date.md) is open again.
