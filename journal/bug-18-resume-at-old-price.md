# Bug 18: a resumed campaign bid the price that it had before its pause

**Found by** an independent tester, which was a model, with `auction_resume_bids_old_price`.

**How it showed.** Campaigns were paused, cut from $50 to $1, and resumed during an import. 7 of 62,034 bids were at $50.

**Cause.** A bidder hears no price while a listing is closed. The resume was thus an ordinary change of price, with 150 ms of grace for the index, although no permit had covered the old price for a long time.

**Fix.** A new slice gives no grace. That covers every closed listing (paused, archived, a budget of zero, a flight that has yet to start), and a new lease.

The note's first idea, to pass prices on for closed listings, is not enough. A feed keeps only the latest listing, and one edit can both set the price and resume.

**Test.** `OldPriceTest`, which failed with over a second of grace.

**Cost.** A campaign whose price changed while it was closed starts bidding when the index has that price, some milliseconds later. Other prices that wait for the index in that moment lose their grace too.
