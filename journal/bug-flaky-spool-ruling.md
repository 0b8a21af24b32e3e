# A test expected a late win where the ledger had rightly kept the money

**Found by** CI, once: in `NoticeRulingsTest`, a win that had waited 32 s in a cut-off region's spool lacked the flag `late`.

**Cause.** A bidder starts at whichever broker answers first, and moves to its own within seconds. If the test's bid was made under the broker that it then cuts off, that broker's silence keeps the bid's money for 39 s, and the win is charged as timely. That is right.

**Wrong guesses.** Two runs that forced the bidder onto that broker still passed. In both the leader handed over after 30 s, and a gap in ledger time shortens the wait to 29 s. With the leader settled first, the failure repeated exactly.
We have no logs from the run in CI, so it may have had another cause.

**Fix.** The test waits until each bidder is at its own broker before it bids. Its steps, times and expectations are unchanged, and so is the product.

**Cost.** At least 4 s of that test.
