# A model is deleted while a campaign takes it, and the campaign stops with no stated cause

**Found by** an independent tester, a model.

**Promise.** A model's deletion gets 409 while a campaign names it, and a name that is no table is refused (P29, P21).

**How it showed.** With 20,000 campaigns stored, one caller deleted an unused model while another patched it into a campaign. Both got 200 at the first try, which no order of the two calls allows. The campaign then bid on none of 40 requests, and its funnel listed no problem. In turn, one call was refused in 10 of 10 tries. The script is `admin_model_deleted_while_named`.

**Cause.** `ModelRoutes.delete` scans all campaigns and commits afterwards, and `requireModel` checks before its own commit. The books check neither. The gap grows with the scan. A comment admits it, but the manual does not.

**Relatives.** From reading: a large import checks all rows before it commits any, so its gap lasts as long as the import.

**Suggested fix.** Mark the model as leaving, which refuses new uses, then wait out the edits under way, scan, and delete or unmark it. Give `Diagnosis` a code for a missing model.

**State.** Open.
