# While the ledger awaited its time, events were counted on the day of the outage

**Found by** an independent tester, a model.

**How it showed.** The machines lost power at 23:00 and booted at 02:00. A click and a conversion of $20 that came before `ledger confirm-time` were counted on the day before, and dated 10,805 s before they were sent.

**Cause.** `CountedEvents` dated them by the books' time, which stands still meanwhile. The leader holds events after an outage, but only for 4 s. We guessed that keeping events on the bidders' disks had mended it. It had not, since the ledger still took them.

**Fix.** From format 10, books that doubt their date answer a new event or addition with `FULL`. The bidder keeps it and sends it again, and a conversion gets 503. A repeat is still acknowledged. Holding the batches at the leader would have needed no format, but losses queue behind them, and the wait can last for hours.

**Tests.** `EventsTest.whileTheTimeIsAwaitedANewEventIsLeftWithItsSender`, which failed first, and `money_awaited_time_backdates_events.py`.

**Cost.** Such events count when the time is confirmed, and take room in `kept/` until then. A click whose bid is over a day old by then is not counted.
