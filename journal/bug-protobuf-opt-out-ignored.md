# An opt-out in the IAB's earlier protobuf extensions is ignored

**Found by** an independent tester, a model, with `users_protobuf_ext_signals_ignored`.

**How it showed.** A request with `gdpr`, `us_privacy`, `gpc` or a TC string in field 201 of `Regs` or 202 of `User` was retargeted by its device id.

**Cause.** The table of field numbers came from the IAB's present schema, where each `ext` is field 99. Its earlier `openrtb-ext.proto` has them as 201 to 208, and unknown fields are skipped.

**Fix.** The table has all five of that file's extensions. The numbers come from the IAB's repository `openrtb2.x`, at 04b3bd81 and at f1f3b94, the file's last version. A search of that repository's whole history for `extend` found no others.
The supply chain in 203 swaps two numbers, so it has its own entry. That schema has no extension for a bid, so answers are unchanged.

**Test.** `ProtobufPrivacyTest`, whose row for 201 and 202 failed before.

**A regression.** An exchange that had put something of its own under one of those numbers then got 400. `Tree` now tries such a value first, and shows one that it can't read as a misshapen `ext`. In `Regs` or `User` that leaves the user's data unused. `foreignDataInAnEarlierExtensionIsOnlyUnreadable` failed first.

**Cost.** Those extensions are parsed twice.
