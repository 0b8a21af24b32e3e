# Shortening `win_window` writes off timely wins of open bids in long windows

**Found by** an independent tester, a model.

**The promise.** Bids that are open during a change of `win_window` keep their window (`docs/configuration.md`), and a win is timely for one win window after its long billing window (`docs/billing-windows.md`).

**How it showed.** `ops_shorter_window_cuts_long_bids.py` repeats it. Five bids of $1 had a billing window of 60 s under a win window of 55 s, so they were timely for 115 s. The fleet file then got `win_window: 5s`. Their money was spent again, and their wins after 100 s were all late and written off. A budget of $10 was billed $15. Without the change nothing was late.

**Cause.** `PastWindows` keeps the old window for the stamps up to the change. A long bid's stamp leads by its billing window, so it lies among those of the new window.

**Relatives.** A bid of six hours is exposed to any shortening in those hours. It loses only the difference between the two win windows, which is the time that its exchange has for retries.

**Fix.** From format 8, `Shortenings` remembers each shortening under which long bids may be open. A generation names its window, so a period's number tells whether that generation's bids in it were made before the change. For those the period has a second closing, by the old window. Accounts, kept money, claims, silent leases and a restore's wait all ask by generation now.
The first open period stays back meanwhile, so bidders still claim those wins and the horizon can't pass them. Ordinary periods close ahead of it, as they already could.

| Rejected | Why |
|---|---|
| Put off the shortening until the long bids are over | Ordinary money would wait the old window for up to a day. |
| Move the long money to later periods, as the tester suggested | A later lengthening leaves no period that closes at the right time, and bidders claim by the stamp in the token. |

Two relatives showed on the way. `holdUntilClosing` held a long account's unreported money until the last *ordinary* period closed, long before its bids were due. And a spooled win's horizon was looked up by its leading stamp, so a shorter `horizon` reached back too. Both now go by the bid's permit.

**Tests.** `ShorterWindowTest`. The simulator now has `CHANGED_LONG_WINDOWS`, with long bids under a long win window that changes. It guards the other rules there, but did not find this one missing in ten minutes of seeds, so it has no mutant. Its model promises a long bid only its billing window, without the win window after it.

**Cost.** Format 8. What is leased for a long window at the shortening is held as if it had been bid. Until the last such bid is over, claims keep money for open periods too, as after any change of the window.
