# Fitting one creative to many exchanges

## The problem

One markup, one seat and one fixed `ext` went to each exchange. Seats shut out six of 40 public samples, a bid named a billing id that was not on offer, and no ad could be registered before it bid.

## Decisions

The alternatives were judged on paper.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Trackers and click addresses | Gaps in the one template, filled or left empty for each bid | A template for each exchange multiplies the rows, and a change of settings would rebuild the index |
| A request for a seat or a disclosure that no campaign has | `Traits` lets it be refused before matching | Otherwise it would read every candidate's rules, only to reject each |
| `burl` under `billing_notice: nurl` or `markup` | It stays, since a repeat costs only a notice | Dropping it loses wins wherever the setting is wrong |
| A repeat of the write that changed an approved ad | The stored registration keeps that write's digest | An approval that must name its `crid` is simpler, but a plain write of `approved` would then do nothing |
| A `vast_url`'s wrapper | An `Impression` of `about:blank` | Our billing URL there could charge what the exchange does not bill |

A spreadsheet's round trip found the one bug of the first version: `seats` was stored but never written out, so importing an export erased it. The auction's tests had all passed.

We had guessed that Google's `${AUCTION_PRICE}` is plain. Its page says that both macros are encrypted. Index's windows differ between web and apps, and Xandr's between banners and interstitials, which a window for each format can't express.

## The public samples

The cluster had exchanges in dollars, euros, pounds and yen, rates for those, a campaign for each seat that the samples name, and one for an agency's deal. Each campaign bid $60 and had no other targeting.

| Creatives | Bid on, of 40 |
|---|---|
| At 3ed93135, with four campaigns, one seat and dollars | 20 |
| Thirteen usual banner sizes, MP4 and WebM, audio, and one usual native ad | 30 |
| Four more, made after reading the misses: 300x300, a 168x28 text ad, WMV, and a native ad with every data type | 34 |

| Sample | Why it gets no bid |
|---|---|
| `bsm-native-site` | Its native request is a placeholder sentence |
| `prebid-rubicon-native-app` | Its native request has no assets |
| `rtb4free-nexage-native-app-wall` | Its assets stand in `native` itself, with no `request` |
| `rtb4free-banner-interstitial` | Its banner has no size |
| `rtb4free-fyber-video-eur-wseat` | Its video has no `mimes` |
| `rtb4free-trailing-comma` | It is not JSON, and gets 400 |
