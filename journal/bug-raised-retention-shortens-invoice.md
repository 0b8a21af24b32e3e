# A raised win_retention gave a short invoice

**Found by** an independent tester, which was a model, on real processes: `money_raised_retention_shortens_invoice`.

**How it showed.** 20 of 21 wins had expired, and the invoice report rightly got 410. The operator raised the retention, and the same call gave 200 and $1.

**Cause.** `ZonedSpend` worked out what is kept from the present setting.

**Fix.** It also asks the log. No expired block is younger than the first that is kept, so that block's time is the bound, with a minute added for bidders' clocks.
The tester proposed a new mark on disk. The block needs none, and is right too for old data folders, restored backups and replicas that fetched their wins. The check now runs at the scan's first row, when no more can expire unread.

**Tests.** `InvoiceTest.aLongerRetentionBringsNoExpiredWinBack` and `BlockLogTest.theLogKnowsHowFarItHasExpiredAfterARestart`. They were written with the fix, and not run without it. The script passes.
The minute first sat in `ZonedSpend`, where an existing test with exact clocks refused it. It belongs to the real log, and moved there.

**Cost.** A range that starts within a minute after the oldest kept block gets 410. [Downloads of wins](bug-reconcile-denies-expired-wins.md) use the same bound.
