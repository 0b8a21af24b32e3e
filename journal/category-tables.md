# Categories in every taxonomy, and blocks that failed open

Blocks are judged in all nine of the IAB's taxonomies, from one table of 4,600 rows that [category-table.py](category-table.py) derives from the IAB Tech Lab's
files (Creative Commons Attribution 3.0). An exchange's own code blocks nothing unless its `category_map` says what it means. docs/lists.md has the rules.

## The problem

[The rule before](unjudged-rules.md) judged only taxonomy 1, and gave no bid for anything else. One `BSW1` in `bcat` then stopped every campaign, and some
exchanges put such a code in every request. It was also too narrow: names in `blocked_categories` were taken and blocked nothing, and content segments were not read.

## Choices

| Question | Chosen | Why not otherwise |
|---|---|---|
| How to compare two taxonomies | Through their links to taxonomy 1, the only one to which the others are mapped | Links alone would also do within one taxonomy, but poker and golf both link to `IAB17`, so a block of one would block the other. A taxonomy's own tree decides there |
| Versions | Content 2.0 to 3.1 are one taxonomy, and a code has the parents of every version | Codes keep their meaning, and requests often state the wrong version |
| A number with no taxonomy | Every likely reading | No bid would be the old fault again, and ignoring it would fail open |
| A number that the stated taxonomy lacks | No bid | It is a public code of a later version, and not the exchange's own |
| When to look up | When a candidate first asks | `cattax` may follow the list, and the map belongs to the exchange |

The published mappings could not be used as they stand. The one from Ad Product 2.0 to 1.1 has the codes of a draft, so we use only its names. Hard sodas map to
coffee and tea, and casinos only to `IAB25`, so the implementation guide's links for commonly blocked products are applied to whole subtrees. Two of that guide's codes are misprints.
Nothing maps the content categories for casinos, poker, drugs or terrorism, so a block of `Gambling` passed a poker page. We added model-labelled links for those.
The mappings also send `IAB11-3` to the place "United States", and such links to descriptive vectors are dropped.

## Bids on the 40 public sample requests

One campaign at $50 with banner, video, audio and native creatives, on an exchange with no seat. The second figure is with `wseat` taken out of the requests,
since it shuts us out of both that have an exchange's own codes. One of those, `rtb4free-bidswitch-banner-app`, still gets no bid, as the campaign has none of its sizes.

| The campaign | `8187283` | Now |
|---|---|---|
| Its creatives are in `IAB22-4` | 23; 24 | 24; 26 |
| It also blocks `IAB25`, `IAB26`, `IAB11-4` and a site | 23; 24 | 24; 26 |
| Its creatives are beer, `1004` in taxonomy 8 | 21; 21 | 22; 23 |
| Its videos are VAST 4.2, and declared as 2 and 3 | 23; 24 | 14; 16 |

No bid is lost in the first three rows. The gains are a `bcat` in taxonomy 6 (which still blocks the beer, by its `211`), a `bcat` with 38 codes of an exchange's own, and
the beer under a `bcat` of `IAB25` and `IAB26`. The last row loses nine bids in eight requests, and each of those players lists only VAST 4.0 or older:
`bsm-video-multi-imp-deals`, `iab-video-companions`, `prebid-amx-video-eids`, `prebid-axonix-multi-imp-mixed`, `prebid-infytv-video-test-exp`, `prebid-ix-video-pod` (two),
`prebid-pubmatic-video-acat` and `rtbkit-bidswitch-video`.

## Other blocks that failed open

- **A URL was decoded before it was split,** so `https://good.example%2F@bad.example` passed as the good site. The user name is now dropped before each decoding. Its
  relatives were a full-width slash, which normalising turned into a real one; a tab in the host and `https:` with no slash, which browsers accept; and a user name so long
  that the host lay past the 2,048 bytes that we read. A page with no scheme is blocked under both readings.
- **A remembered `badv` entry was found by its hash alone,** and the hash could be inverted. The text is now compared. The same trick could have made a site or a deal pass as one that a campaign
  targets, so every key now depends on a secret of the process.
- **A category list of the wrong shape,** such as a list in a list, counted as no categories. It now counts as unjudged.
- **A wrapper declared as inline VAST** is the relative of the wrong version, and is treated in the same way. Markup that is older than its `protocol` keeps the declared one, since players read older versions.
