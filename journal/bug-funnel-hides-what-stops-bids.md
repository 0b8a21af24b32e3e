# The funnel listed no problem for campaigns that could never bid

**Found by** an independent tester, a model, with `admin_funnel_hides_what_stops_bids`.

**How it showed.** One campaign's order had a cap in a fleet with no profiles node. Another's only creative awaited approval at its only exchange. A third's only exchange had no rate. None bid on 100 matching requests, and `problems` was empty for each.

**Cause.** `Diagnosis` looked only at the campaign's own caps, and not at approvals, rates, models or expiry.

**Fix.** `no_profiles` counts the groups' caps. `not_approved` and `no_rate` appear when they leave no exchange between them. `unknown_model` and `expired_audience` are new too.

**Tests.** Three cases of `DeliveryTest` failed first, for caps, for approvals and rates, and for a model.

**Cost.** The funnel catches up with the first shard, and uses its own replica if that has no majority.
