# Erasures that were sent many at once stopped all bidding

**Found by** an independent tester, which was a model. With 9,000 live audiences, 1,500 erasures took over 40 s, nine in ten got 503, and a campaign that needs no profile made no bid for 20 to 30 s.

**Cause.** Each erasure looked every audience up by name, for every spelling of its id, which held each replica's books for about 30 ms. Up to 512 for each node could stand in the first shard's log before the next renewal.

**Fix.** `UserBook.audiencesListing` visits only the pages of uploaded lists, and looks for their audiences only if one has the user. Erasures have a lane of 64 at each node. What an entry does has not changed.

**Test.** The script `stress_erasures_stall_the_ledger`. Its longest gap in bids is now 0.2 s. The 1,500 took 19 s on five shared processors, 201 of them got 503, and so did 518 wins, which are spooled. So the shard is still slow meanwhile.

**Cost.** A node commits at most 64 erasures for each round trip. Each still asks every live audience's sample for the user, which an index by user would save.
