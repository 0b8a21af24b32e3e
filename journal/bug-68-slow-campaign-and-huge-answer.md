# Bug 68: one valid campaign stalled every bidder's indexer, and one request wedged a thread

**Found by** an independent tester, which was a model, with `auction_slow_campaign_stalls_bidders` and `auction_huge_answer_wedges_bidder`.

**The campaign.** Each of a creative's category codes was resolved again for every other, and the creatives' keys were compared in the same way. Both are now linear.
That leaves any campaign that is merely large, such as 100 banners that need an HTML parser. So the row of a definition over 16 KB is written on a second thread, outside the lock, and only filed under it.
It stays in the queue meanwhile, so a newer definition simply replaces it.

**The answer.** Nothing bounded it, and its size was guessed from the row's pool, without the billing macros or an asset that is asked for many times. The size is now summed from the templates before money is reserved, and an answer's ads get 1 MiB.
An ad that does not fit is passed over for the next campaign. We did not cap the macros in a creative, since stored ones must still open.

**Tests.** Two in `CostlyCampaignsTest`, which failed first, and `CampaignIndexerTest.aLargeCampaignKeepsNoOtherWaitingAndGivesWayToItsNextDefinition`, written with the fix.

**Not done.** Large definitions wait for each other.

**Cost.** A pass over a template's pieces for each bid. Each large definition is published by itself, and hashed twice.

## What the fix broke

A second tester, also a model, found that three edits a second of one 6 MB campaign kept every other large one from being indexed (`auction_edited_campaign_starves_large_ones`).
Leaving a definition in the queue was the mistake: each newer one threw the written row away, and kept its place at the front. A definition now leaves the queue when its turn comes, and only a newer small one cancels it.
My first test passed on the faulty code, as the row was written between two edits. `editsOfALargeCampaignWhileItIsWrittenLeaveAnotherItsTurn` uses one that takes far longer, and failed.

## A stuck thread

A bidder stayed ready whatever became of its request threads. Each of those, and each thread for handshakes, now notes the time after every poll or round, and says when it sleeps for want of work.
All three readiness checks fail while one has been silent for 2 s, or if the accepting thread has died. Notices come through the same threads, so `bids` alone would not do.

`HttpListenerTest.aThreadIsStuckWhileItHangsAndNotWhileItHasNoWork` was written with the fix. No input is known that hangs a real bidder, so the checks themselves were not seen to fail on one.
It costs a reading of the clock for each round. A process that wakes from a long pause may be unready for a moment.
