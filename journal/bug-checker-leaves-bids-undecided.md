# The promise check could not judge over 1% of the bids

**Found by** CI: its `clients` scenario left 1,436 of 133,265 bids undecided.

**Cause.** The checker knew only that a bid came between its last silent read and the read that found it. If it stood still across the deadline, it could not judge. In our run of 996f03a2, 427 of 454 undecided bids were in the first 3.5 s of traffic, when the checker and thirteen nodes are all cold on six processors. `clients` is the shortest scenario, so that start weighs most in it.

**Wrong guess.** A reader of the code suspected the flood of 270,000 repeats. No undecided bid of that run fell in it.

**Fix.** For a bid that it reads after the deadline, the checker asks Linux when the socket's last data arrived, and adds 10 ms for the kernel's tick. That can only prove a bid timely. A late one is still proved by a silent socket, and the limit of 1% stays. A warm-up would have spared the product its cold start, and so changed the test. The fix comes from work that CI refused for other reasons.

**Tests.** `ArrivalsTest` shows that the time counts the sender's delay and not the reader's.

Two runs of `clients` then left 0 and 5 bids undecided, where about 1,400 are allowed, and one of `spools` left 2. All three shared their processors with other work.

**Cost.** None to the product. The checker calls `getsockopt`.
