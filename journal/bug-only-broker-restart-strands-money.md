# A clean restart of the only broker stranded its bidders' unbid money

**Found by** an independent tester, a model.

**How it showed.** In `ops_only_broker_restart_strands_money`, $16 was still held 40 s after a pause, with no bid open.

**Cause.** A bidder closed its lease only once it had another. The draining broker gave up after 4 s, and all that its bidders had counted as bid.

**Fix.** A bidder that has found no other broker after 3 s stops bidding and closes its lease, if the draining one still answers.

**Test.** `NeedlessHoldsTest.aDrainOfTheOnlyBrokerStrandsNoUnbidMoney`.

**Cost.** Those bids stop about a second sooner, and the broker exits that much sooner too.
