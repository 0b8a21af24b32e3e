# What an operator has asked for is no alarm

Three intended states looked like faults. Each fix had to leave a real fault beside it visible.

| State | It looked like | Options | Choice |
|---|---|---|---|
| A drained region | `NodeUnready` for each bidder, and the page `RegionNotBidding` | Let `tamberlane_ready` pass, but then it would differ from `/readyz`. A gauge for the region's switch, which would hide any other reason to be unready | `tamberlane_bidder_drained` is 1 only while the drain is the reason. Other checks still fire |
| A bidder that autoscaling removed | A degraded region for ten minutes | A farewell message, which needs a format. Forgetting it at once, which hides a restart that failed | Its last report already says "draining". It stays listed as `left`, and a region with none but such is still not bidding |
| Prebid Server's wins without a price | `ExchangeSendsNoPrices` | Tie it to the profile's name | The setting `expects_prices`, which the profile turns off |

A bidder with a `drain_notice` under 1 s may stop between two reports, and is then `silent` as before.

## One CSV reader

Models and bills now share `CsvRows` with campaigns: the separator, the header's row and the headings' spelling. What a number means stays apart, because the risks differ.
A factor has no thousands, so its comma is always the decimal mark. A bill is read in one pass, so `1,234` follows the rows above it or is refused. A model's unknown column stays refused, since dropping a key would merge rows, and so does a row with a factor above the header.
