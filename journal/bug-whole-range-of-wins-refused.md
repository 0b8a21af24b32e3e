# A range of wins was refused though none of them had expired

**Found by** an independent tester, a model, that compared the manual with the last release's.

**How it showed.** `/v1/wins?day=` got 410 up to 26 hours before any win of that date expired. [An earlier fix](bug-reconcile-denies-expired-wins.md) had brought this in.

**Cause.** `WinFilter` took every date to begin at UTC+14, and any time before the oldest kept block to have had wins.

**Fix.** Where that test would refuse, it now asks the books: had a campaign that the call selects any win, on the exchange that it names, on a day of the range that had begun by then? A day's start is judged by every zone that the campaign has had since. Past the history the books can't tell, and it still refuses.

**Tests.** `InvoiceTest.aWholeRangeOfWinsIsServedThoughOthersHaveExpired` failed first. `aMoveWestHidesNoExpiredWin` guards the zones. `aRangeOfWinsThatHasBegunToExpireIsRefused` was replaced: its wins were timed days before their own budget day, so it expected 200 for a day that was short.

**Cost.** Such a call scans the campaigns, twice. The books count by day, so a day that had begun by the oldest kept block is refused even if all its wins came later.
