# A limited token's `DELETE` of another's campaign got 404

**Found by** an independent tester, a model (`admin_limited_delete_gets_404`).

**How it showed.** The answer was 404, which a script may take for "already deleted". Other writes get the promised 403.

**Cause.** The route checked the token only through a read of the campaign.

**Fix.** It checks the campaign's advertiser first, as the other writes do.

**Test.** `AdvertiserTokensTest` fails without the fix. `ops_server_archive` had demanded the 404, against the manual, which is why nobody saw it. It now demands the 403.

**Cost.** None.
