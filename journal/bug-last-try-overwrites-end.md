# A form's last try overwrote a colleague's end

**Found by** the author of [the form's fix](bug-old-form-overwrites-colleague.md), and shown in Chromium by a tester. Both were models.

**How it showed.** Two edits of a budget sent a save of an earlier end round twice. A colleague then set a later end, just before the third try. The form said "Saved.", and the colleague's end was gone.

**Cause.** The third try drops the version, so that no stream of other edits can keep an end out. The fence that remained lets any cut through.

**Fix.** That try now sends `refuse_overtaken=true`, which imports already had, and which a single `PATCH` now takes too. It minds only the parts that the patch names. For a campaign the books check it by their marks. For an order or advertiser the node checks the marks, and the write pins the values until its commit. Pins hold no names, so a group's patch of its name or labels gets 400 with it, and the console never sends one.

**Not chosen.** Keeping the version on every try is exact, but a pacing job would then keep an end out. `if_end_time` would need a new field in the log. A one-row import would serve no order, and would wait among the bulk edits.

**Tests.** `ConsoleEditsTest.norAnEndThatIsSetDuringItsLastTry` failed for both kinds with the form's end stored. `OvertakenWritesTest` lands a rival before each commit.

**Cost.** Such a try catches its replica up first, which is one round trip to the leader. During a roll an older node refuses it with 400, so the user must save again.

On three real nodes, 160 pairs of such patches raced, and in each exactly one was stored. Under three loops of other edits, every end got through within 0.1 s at format 10. Before `ledger upgrade` the books can check a campaign's end only by its version, and those loops kept 8 of 10 out, with 409 after 10 s. Orders were not held up. We kept that, since the refusal is shown and ends with the upgrade, and a pause still gets through.
