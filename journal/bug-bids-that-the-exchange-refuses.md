# Three kinds of bid that the exchange refuses

**Found by** an independent tester, a model.

Each held its money until its window ended, and could not win. Prebid Server's rules were read in its source by the tester. It was not run.

| Script | Cause | Fix |
|---|---|---|
| `auction_dsa_nobody_renders` | An optional disclosure was sent although neither side could show it. Only matching looked at `pubrender` | `ServingRules.canDisclose` decides for both matching and the answer |
| `auction_dsa_name_over_100_bytes` | Prebid Server holds bytes against the limit of 100 characters | Under its profile such a creative has no disclosure, and a write has a warning |
| `auction_protobuf_bid_lacks_billing_id` | One of the IAB's `ext` messages made the whole answer use the IAB's, which has no billing id | A request with both kinds gets both |

**The same kind.** A word in an `ext` member that protobuf takes as a number was sent as 0. `true` is now 1, and an enumeration's name is left out.

**Rejected.** Cutting a name to 100 bytes would misstate who paid. Refusing it would lower the limit at every other exchange.

**Tests.** `ExchangeRulesTest.anOptionalDisclosureIsSentOnlyIfSomeoneCanShowIt` failed first. `ProtobufTest.aRequestWithBothKindsOfExtensionGetsBoth` did too, but on a blank name that it also has. `noNameIsSentThatTheExchangeWouldFindTooLong` needs the new rule to compile, so there the scripts show the old behaviour.

**Cost.** An answer with both kinds repeats its disclosure.
