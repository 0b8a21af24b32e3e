# Ads that could not work were taken in silence

**Found by** a model that used the product as a new customer would, and by another that tried the console.

| What was written | What happened | Now |
|---|---|---|
| A `click_url` beside a `vast_url`, or beside markup with no click macro | It was ignored | A warning |
| `${GDPR_CONSENT_755}` or another of the IAB's consent macros, plain or percent-encoded | It was served as written | A warning, until we fill them |
| VAST, JSON or a bare address as a banner's markup | It bid, and showed nothing | A warning |
| One of our macros in a registration's `ext` or `adid`, a disclosure, or an exchange's `bid_ext` | It went out unfilled | Refused. One that is stored still never stops an edit |
| A click address that a browser prefetched or previewed | It was logged as a click | It is redirected and not logged |

**Warning or refusal.** The first three may be in campaigns that serve today, and some exchanges fill the consent macros themselves, so a refusal would break a working import. Our own macro outside the ad can never work.

**Prebid Server.** Its stock adapter ignores `mtype`, and labels each bid with the first of banner, video, native and audio that the imp has. In a trial, 37 of 60 bids on imps with three formats were VAST or native under the label `banner`.
The order is from reading the Java adapter's source. We first meant to tie the rule to the profile. But an operator with an adapter of their own would then lose those bids with no way back, so it is the setting `reads_mtype`, which the profile turns off.
A format that is present but unusable, such as a banner with no size, still counts as first, since the adapter looks only for its presence. It was not run against Prebid Server itself.

**Tests.** `FlawsTest`, `ExchangeRulesTest`, `FleetConfigTest` and `AuctionLogTest`. They were written with the fix. One older test showed a macro going out unfilled in `ext`, and now uses the exchange's macro.

## Tried by another

A model that had not written the fix saved twelve banners and videos on a cluster. An unused `click_url`, consent macros in a `vast_url` and in markup, and JSON or an address as markup each got their warning. Our macros in an `adid` and deep in an `ext` were refused, and sound ads got no new warning.
VAST that has a comment before its root element is still taken as a banner in silence. Native ads, prefetches and Prebid Server were only read.
