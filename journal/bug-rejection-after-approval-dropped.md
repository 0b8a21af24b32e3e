# A rejection that follows an approval is taken for a repeat

Found by an independent tester, a model. It is open.

**Promise.** E23: a rejected creative never bids at that exchange.

**How it showed.** In `admin_rejection_after_approval_dropped`, a file gives a rejected ad new markup, then says `approved`, and then `rejected`. The last import reports no change, and the ad makes 40 bids in 40 requests. b3ad4fd6 stores the rejection.

**Cause.** An approval now keeps the mark, so `Approvals.onSameAd` takes the last file for a repeat of the one that changed the ad.

**Relatives.** From reading, the same holds for a file that takes an approval back to `pending`.
