# Our own copies of a notice were counted as refusals

**Found by** two independent testers, which were models, with `money_refusals_overcounted` and `money_saved_win_counted_refused`.

**How it showed.** Twenty notices past the horizon were counted 40 to 114 times when the ledger paused. And twenty wins that were charged in time were counted as refused when a frozen broker woke past the horizon and passed on its copies.

**Cause.** The books counted every copy that reached the log. Bidders, brokers and spools all repeat a notice until it has a receipt.

**Fix.** A copy keeps its taker and its time of arrival, and the exchange's own repeat has new ones. `RecentRefusals` remembers a hash of the last 32,768 counted arrivals.
A copy that was taken in time, of a win that is on record, is not counted. If it comes before the spool's copy, it is counted, and taken off again when that saves the win.

**Rejected.** One note proposed to count only notices whose taken stamp is past the horizon. But that stamp is the newest that the bidder had heard, so a notice just past the horizon would get 410 and be counted nowhere.

**A wrong turn.** Notices with no taker were first treated alike, and `BoundsTest` failed. They have no identity, so each copy counts, as before. Only the first format's spools hold any.

**Tests.** `RefusedNoticesTest`, whose four failed first.

**Cost.** Format 6, and up to about 430 kB in a snapshot.

**Left.** Copies count again if 32,768 other refusals come between them. Two of the exchange's repeats that reach one bidder in the same millisecond count once.
