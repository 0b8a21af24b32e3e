# A mistyped advertiser's budget limited nothing

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** The advertiser "Acme" was created with a budget, where the campaigns said "acme". The record can't be deleted.

**Cause.** Names are exact, and a record may rightly come before its first campaign.

**Fix.** The form asks first if campaigns have the name only in another case. An advertiser's page warns for as long as no campaign has it.

**Tests.** `ConsoleFormsTest.anAdvertiserThatNoCampaignHasIsAskedAboutAndMarked`, which failed first.

**Cost.** A search before the creation, and every 10 s on that page.
