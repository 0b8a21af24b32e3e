# A token for one advertiser targets an audience that it may not

**Found by** an independent tester, which was a model, with `admin_limited_token_targets_audience`.

**How it showed.** The token moved another advertiser's audience from its campaign's `blocked_audiences` to `audiences`, and the campaign then bid on that list alone.

**Cause.** `Edit` joined the two lists before it looked for an added name. From reading, a `PUT` with no version was also checked against a replica that might lag, and could put back an audience that had just been taken away.

**Fix.** Each list is compared by itself. Such a token's `PUT` that names an audience is tied to the version that was checked, and is checked again if that is stale. A patch already was.

**Tests.** In `AdvertiserTokensTest`: `itMovesNoAudienceFromOneListToTheOther`, which failed before the fix, and `aLaggingReplicaLetsItPutNoAudienceBack`.

**Cost.** A second commit for such a `PUT` when it races with another write.
