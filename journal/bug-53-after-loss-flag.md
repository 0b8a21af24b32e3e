# A late win after a final loss lacked `after_loss`

**Found by** two independent testers, which were models.

**How it showed.** A win that came 40 s after its final loss, under a 10 s window, was flagged only `late`, and its write-off was counted as after the window. No amount was wrong.

**Cause.** The bitmaps of losses were dropped when their period closed, to save memory.

**Fix.** They are compressed then, and kept until the horizon.

**What was rejected.** Moving them to the history with the wins would double that archive, for one flag. Remembering a loss that itself came after the window would let it take the money that a claim keeps for a timely win.

**Test.** `LastingWinsTest.aWinAfterAFinalLossIsShownAsSuchUntilTheHorizon`.

**Cost.** Format 6. With `final_losses`, up to one bit of heap and snapshot for each bid of one horizon. By arithmetic, that is 210 MB at 470,000 bids a second and the default hour.
