# Bug 76: with the main region lost, edits kept every broker from taking bidders

**Found by** an independent tester, which was a model, first in a random run of `record_load` and then with `record_edits_strand_bidder`.

**How it showed.** With us-east cut off and 10 to 30 budget raises a second, the bidder of a broker that died made no bid for 5 to 11 s, while two other brokers were well.

**Cause.** A held edit shortens every permit by its age. A broker took bidders only after 600 ms with an ample permit, and so read each edit as a new outage of the ledger.

**Fix.** A broker now judges two things. It is in touch if a majority's votes and its own renewal are fresh, whatever the votes hold. It is worth moving to if its permits are ample too.
A bidder says in `Open` whether it is stranded: its broker is silent, or its permit has under 300 ms left. A broker that is in touch takes a stranded bidder, and the bidder keeps the new lease if that gives it 300 ms more than it has.
Readiness follows the first judgment, so edits no longer stall a rolling restart.

**What I did not do.** The simple fix is to leave holds out of the one rule. But edits make every bidder's permit low at once, and each would then open a lease at another broker, and fill it with the standing money of 40,000 campaigns, over and over.
The old refusal was the only brake on that, so it stays for bidders that still have a broker. I reasoned this, and did not measure it.

**Test.** `LeasingTest.aBidderFindsAnotherBrokerWhileEditsKeepEveryPermitShort` failed at all three rates of edits. The script now finds no gap.

**Cost.** One byte at the end of `Open`, which an older broker passes over. An older bidder never says that it is stranded, so it keeps the bug.
