# A bid with a short deadline kept no time for its own send

**Who found it.** An independent tester, which was a model, saw 11 late bids on a starved machine, and noted that they had no margin. [Packet times](tracing-late-bids.md) confirmed the smallest kind.

**How it showed.** With a `tmax` of 20 and an allowance of 10, a starved bidder's packets left up to 66 µs past the deadline, for 53 of 4.7 million bids. An exchange would notice only if its network used the whole allowance.

**Cause.** The kernel's timer stops a send that has not begun by the last moment. Where `tmax` less the allowance was 50 ms or under, that moment was the deadline itself, and a send takes tens of microseconds.

**Fix.** Every bid stops at least a tenth of its time short of the deadline. Nothing changes where `tmax` less the allowance is 56 ms or more.
A fixed millisecond would take all the time of the shortest deadlines, and too little of 50 ms to outlast any stall.

**Tests.** `RouterTest.stopsShortOfEveryDeadlineAndFurtherWhereThereIsTimeToSpare` failed first. The probe then had no late bid in 4.4 million, and the slowest took 9.09 ms of 10.

**Cost.** At that `tmax`, a bidder that is not starved bid on 99.97% of requests, against 99.98%. One that stalls for about a deadline, dozens of times a second, lost 1 to 2% of its bids.
