# A paced campaign that bid under its `bid_cpm` stopped for a minute

**Found by** an independent tester, a model.

**How it showed.** In `daily_lower_price_stalls_paced`, four `even` campaigns with a modifier of about 0.9 made no bid for 45 to 68 s, with $49 free.

**Cause.** A slow plan that is ahead may lease exactly one bid. A cheaper bid left a remainder that bought none, but counted against that one, so nothing more was granted.

**Fix.** `Throttle.slowed` allows one bid beside what is leased beyond whole bids.

**Test.** That script. Its longest pauses are now 20 to 22 s, where the manual allows 30.

**Cost.** Such a campaign may have up to one more bid out.
