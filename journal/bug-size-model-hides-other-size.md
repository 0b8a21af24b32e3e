# A model that priced out a creative's first size hid its others

**Found by** an independent tester, a model.

**How it showed.** A banner of 300x250 and 728x90, whose model gave the first a factor of 0, bid on an imp of 728x90, and not on one that offered both. The script is `wire_size_model_hides_other_size`.

**Cause.** `BannerAd.fits` chose a size before any price was known, and only that size was priced. `MediaAd` did the same for a video's sizes.

**Fix.** If the campaign's model has a `size` column, `CampaignRules` prices each other size that the imp takes, against that size's floor, and keeps the highest price. At equal prices the first choice stands. The index's bounds already took the best of an imp's sizes.

**Tests.** Two in `PricingTest`, of which four cases failed first. `ReferencePricer` had the same fault, so the property test agreed with it. It now takes the best size.

**Cost.** A campaign with a model looks it up once more for each creative that fits. Of a million requests none was decided otherwise. Its time is not measured: on two processors of a busy machine, `duel` twice failed to start both builds within four minutes.
