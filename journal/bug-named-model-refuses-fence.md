# Naming a model gets its next fenced upload refused

**Found by** an independent tester, a model.

**Promise.** A fence refuses a write that would loosen what was set after its sender last read (`docs/admin-api.md`). Here nothing was set.

**How it showed.** A model was deleted and uploaded again. A job read it, and a campaign then named it. The job's upload with its fence got 412. It gets 200 at 996f03a2, or if the model was never deleted. The script is `admin_named_model_refuses_fence`.

**Cause.** A deletion's bars outlast it and the next upload. The first naming lifts one by `GuardModel.Step.KEEP`, which gives the model a new mark. That fences uploads as well as deletions.

**Relatives.** From reading: it happens once for each shard. A new read gets past it.

**Fix.** `KEEP` sets a mark of its own, which only a deletion is checked against.

**Tests.** `ModelsTest.namingAModelThatWasOnceDeletedFencesNoUpload` failed first. `aDeletionYieldsToACampaignThatTookTheModelAfterItsScan` now restarts the replica from a snapshot between the naming and the deletion.

**Cost.** One more field at the end of a kept model's page, only in format 8.
