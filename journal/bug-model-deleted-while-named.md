# A model was deleted while a campaign took it

**Found by** an independent tester, a model, with `admin_model_deleted_while_named`.

**How it showed.** With 20,000 campaigns stored, one caller deleted an unused model while another patched it into a campaign. Both got 200, and the campaign bid on none of 40 requests, with no problem in its funnel.

**Cause.** Each call checked before it committed, and the books checked neither. Models are in the first shard and campaigns in all, so no one command could. A large import's gap lasted as long as the import.

**Fix.** `GuardModel` has three steps. A deletion takes its fence, *bars* the name in every shard, scans, and deletes under that fence. A barred shard refuses a write that newly names the model. Its writer then *keeps* the model, which marks it and so fences any deletion that made the bar, *lifts* exactly that bar, and plans again. If the model has gone by then, the write gets 400. A fenced deletion bars and scans again. A bar that a crash or an old deletion left is lifted in the same way, so nothing needs a timer.

**Rejected.** Waiting out the edits under way has no bound for an import. Deleting, scanning again and putting the model back loses it if the node dies between.

**Tests.** `ModelsTest.aDeletionYieldsToACampaignThatTookTheModelAfterItsScan` and `aWriteThatWasCheckedBeforeTheDeletionIsRefused` failed first. The simulator does not send the new command.

**Cost.** A command and a kind of page in format 8; the race stays until the upgrade. A deletion scans twice, and the first use of a once deleted name costs three more commits in each shard.
