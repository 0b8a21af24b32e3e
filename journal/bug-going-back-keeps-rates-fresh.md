# Rates that were set on a false date outlast their 96 hours

**Found by** an independent tester, a model.

**The promise.** A table of rates lasts 96 hours from its last `PUT` (`docs/currencies.md`).

**How it showed.** `ops_going_back_keeps_rates_fresh.py` repeats it. Rates were set while the ledger was 30 days ahead, and `ledger confirm-time --back` undid that date. Five days later `GET /v1/rates` showed `stale: false`, and an expiry 29 days ahead. Rates that were set on the real date were stale by then.

**Cause.** `RateTable.setMillis` keeps the false time, and `TimeHandler` moves only campaigns and groups back. Bidders use the same `isStale`.

**Relatives.** From the code, rates that are set while the ledger awaits its time carry the outage's start, so they expire early, or at once after an outage of four days. The next `PUT` ends either fault.

**Fix.** The books keep the ledger time of the last `PUT`. When the time goes back, the table is dated no later than the ledger has run since. Only lowering it to the new time would have made old rates fresh. Rates that are set during a wait get their date in the same way when it ends.

**Test.** `FalseDateTest.ratesThatWereSetOnAFalseDateKeepTheirAge`, which failed first.

**Cost.** Format 8. An outage on the false date does not count towards their age.
