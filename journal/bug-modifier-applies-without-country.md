# A modifier by `blocked_countries` applies to a request that names no country

**Found by** an independent tester, a model.

**Promise.** A modifier that can't be judged, as when the request names no country, does not apply (P7).

**How it showed.** A campaign at $2 had a factor of 0.1 for everywhere but the USA. A request with no country got $0.20. With the modifier written as `countries`, it got $2. An earlier tester had seen this once. The script is `auction_modifier_applies_without_country`.

**Cause.** `Pricer.modified` uses `Audience.includes`, in which a value that is not stated passes a block list.

**Relatives.** From reading, `blocked_categories` in a modifier does the same on a page with no categories.

**Suggested fix.** In a modifier, let a block list hold only if the request states that value.

**State.** Open.
