# An advertiser whose name has a space could have no live audience

An independent tester, which was a model, found that "Acme Inc." could have campaigns and a token, but got 400 for a live audience (`users_advertiser_with_a_space_gets_no_audience`).

**Cause.** That route read `advertiser` as an id, where campaigns and orders read it as a line of text.

**Fix.** It reads it as they do. A pixel's key joins the name and the audience's id with a slash, which stays unambiguous because an id has none. It costs nothing.

**Test.** `LiveAudiencesTest.anyAdvertiserThatCanHaveACampaignCanHaveAnAudience` failed first for all three of its names. The test of bad settings had taken `a b` for a bad name, and now uses an empty one.
