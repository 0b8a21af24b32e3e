# Erasures that were sent many at once stopped all bidding

**Found by** an independent tester, which was a model. With 9,000 live audiences, 1,500 erasures took over 40 s, nine in ten got 503, and a campaign that needs no profile made no bid for 20 to 30 s.

**Cause.** Each erasure looked every audience up by name, for every spelling of its id, which held each replica's books for about 30 ms. Up to 512 for each node could stand in the first shard's log before the next renewal.

**Fix.** `UserBook.audiencesListing` visits only the pages of uploaded lists, and looks for their audiences only if one has the user. Erasures have a lane of 64 at each node. What an entry does has not changed.

**Test.** The script `stress_erasures_stall_the_ledger`. Its longest gap in bids is now 0.2 s. The 1,500 took 19 s on five shared processors, 201 of them got 503, and so did 518 wins, which are spooled. So the shard is still slow meanwhile.

**Cost.** A node commits at most 64 erasures for each round trip.

## The samples

Each erasure still asked every live audience's sample for the user, and `users_many_erasures_stop_caps` could still fail on a busy machine. On two free processors it passed in two runs of two, but a profile of the ledger node showed 232 of 333 samples in that loop, or about 4.6 ms for each erasure.

`SampleIndex` has 4,096 buckets by the hash's last bits, each with a bit for every list, so an erasure asks at most about a sixteenth of the lists, and far fewer of small ones. It takes 5 MB for 10,000 audiences, where an exact map of 2.5 million sampled users would take ten times that or more. It forgets no user, so it needs no hook where a sample drops one, and is built anew when half of it is out of date. The 500 erasures then took 3.4 s, where they had taken 5.8 to 7.5. What an entry does has not changed. `SampleIndexTest` compares it with asking every list.
