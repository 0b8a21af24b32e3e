# A few hundred campaigns with many modifiers stopped every advertiser's bids

An independent tester, which was a model, found this with `wire_modifiers_silence_all_campaigns`. One advertiser had 400 campaigns, each with a modifier for each of 1,000 sites. None of 600 plain requests got a bid, not even from another advertiser's plain campaign.

## Cause

A campaign's bound counts only its first 32 modifiers, so all 400 had to be priced, and pricing walked every modifier. That passed the 2 ms that a request may take. The ranking then threw away the matches that it had priced, because a dearer one might have been missed. But no bid is worse than the second best.

## Fix

There are three parts, since each alone leaves a case.

1. **A table in the row finds the modifiers by key.** A request pays for a binary search of each of its keys, and judges only what that finds. The found ones are applied in their written order, since each product is rounded. This mends the script's case with exact answers. It does nothing for modifiers with no list, or for thousands of campaigns that each have one long list.
2. **When the time is up, the best priced match bids.** Alone, that lets the costly campaigns win at a low price, or silence the request if their factors are zero, while a plain campaign with a lower ceiling is never reached.
3. **So a request first gets a short overtime,** of 4,096 units of work or about 0.1 ms, in which campaigns with modifiers, a model or very large ads are passed over. The index's exclusions take them out as one bitmap, so their number does not matter.

We thought of putting all modifiers into the bounds' sketches. That moves the same walk to another place, and makes every filing of the index slower.

## Tests and cost

Three cases of `CostlyCampaignsTest` got `TOO_COSTLY` before. `IndexPropertyTest` already had campaigns of up to 50 modifiers, and compares them with a plain pricer. `comparingCategoriesCountsAsWork` used the no-bid to show that the clock was read. It now gets the cheaper campaign's bid, and checks the look at the clock itself. The script now has 600 bids in 600 requests, and none was too costly.

A row with eight modifiers or more has one more word for each key of their lists, up to 64 keys each. A request that runs out of time takes about 0.1 ms longer.
In overtime, another advertiser's campaign that has a modifier or a model is passed over too, unless it was priced already. So thousands of costly campaigns with higher ceilings can still keep such a one out.
