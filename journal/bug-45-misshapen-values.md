# Bug 45: a value in the wrong JSON shape passed every block

**Found by** an independent tester, which was a model, with `auction_misshapen_values_fail_open`.

**How it showed.** With Germany blocked, `"country":["DEU"]` got a bid. So did a blocked site in a list, and a refusal of consent in a string.

**Cause.** The reader raises a doubt for such a value, and `Context` threw the doubt away. "Makes no sense" became "not stated", which passes a block.

**Fix.** Each part keeps its doubt as the fact that blocks already knew: an unclear country, a hidden site, categories that can't be judged, or forbidden segments. We did not try to read the odd shapes.
A campaign that blocks nothing still bids. An unreadable city or operating system obscures nothing, as no block names them.

**The same kind.** An `ext` may be anything, so one that was no object was passed over in silence. If it holds an object in a list or a string, it could hide a floor, and now raises a doubt.

**Test.** `MisshapenValuesTest`, in which 44 of 52 cases failed first, with those of bugs 46 and 48. Each also shows that a campaign with no block still bids.

**Cost.** On 40 sample requests and five kinds of block, 88 of 200 got a bid before, and the same 88 do now.

**The samples.** An independent tester, a model, sent 40 sample requests of real exchanges to b6e10370 and to `d20ee634`, with four broad campaigns in turn. Both builds made the same 78 bids, and gave the same reason for each no-bid.
