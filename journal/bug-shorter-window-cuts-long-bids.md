# Shortening `win_window` writes off timely wins of open bids in long windows

**Found by** an independent tester, a model.

**State.** Open.

**The promise.** Bids that are open during a change of `win_window` keep their window (`docs/configuration.md`), and a win is timely for one win window after its long billing window (`docs/billing-windows.md`).

**How it showed.** `ops_shorter_window_cuts_long_bids.py` repeats it. Five bids of $1 had a billing window of 60 s under a win window of 55 s, so they were timely for 115 s. The fleet file then got `win_window: 5s`. Their money was spent again, and their wins after 100 s were all late and written off. A budget of $10 was billed $15. Without the change nothing was late.

**Cause.** `PastWindows` keeps the old window for the stamps up to the change. A long bid's stamp leads by its billing window, so it lies among those of the new window.

**Relatives.** A bid of six hours is exposed to any shortening in those hours. It loses only the difference between the two win windows, which is the time that its exchange has for retries.

**Suggested fix.** When the window is shortened, move the closing of the long money that is already leased or bid later by the difference.
