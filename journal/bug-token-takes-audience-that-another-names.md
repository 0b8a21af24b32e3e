# A limited token made an audience that another advertiser's campaign named

An independent tester, which was a model, created a campaign of one advertiser while another's token was making the audience that it named. With 40,000 campaigns the first try hit the gap, and the campaign bid for the token's member in 20 of 20 requests (`users_token_takes_audience_that_another_names`).

**Cause.** The route looked through every shard's campaigns and then committed at the first, and nothing held the result in between.

**Fix.** The route looks again after its commit, which sees every campaign that came before. If another's names the audience, or the look fails, it removes the audience and refuses the call. Having bidders treat another advertiser's live audience as missing would need no look at all, but a platform may share one on purpose.

**Test.** `LiveAudiencesTest.norOneThatAnothersCampaignCameToNameWhileItWasBeingMade` got 200 before the fix.

**Cost.** A limited token's new audience takes two looks through the campaigns, and not one.

**Left.** The audience exists for the length of the second look, and stays if its node dies just then. A token that makes an id before any campaign names it still owns that id, so a platform should upload a list before it names it.
