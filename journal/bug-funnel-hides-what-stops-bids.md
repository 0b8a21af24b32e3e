# The funnel lists no problem for three kinds of campaign that can never bid

**Found by** an independent tester, a model.

**Promise.** The funnel lists what stops a campaign, its order or its advertiser under `problems` (A25).

**How it showed.** One campaign's order had a cap in a fleet with no profiles node. Another's only creative awaited approval at its only exchange. A third's only exchange had no rate. None bid on 100 matching requests, and `problems` was empty for each. The last two were told that no request had matched their targeting, creatives and price. The script is `admin_funnel_hides_what_stops_bids`.

**Cause.** `Diagnosis.checkFleet` looks only at the campaign's own caps for `no_profiles`, and has no check of approvals or rates.

**Relatives.** A missing model has no code either (`bug-model-deleted-while-named.md`). From reading, nor has an audience that is expired or of another key.

**Suggested fix.** Add the groups' caps before the check, and add codes for the others.

**State.** Open.
