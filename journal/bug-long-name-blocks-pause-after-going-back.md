# A name that was accepted before the upgrade made 996f03a2 refuse a pause

**Found by** an independent tester, a model, with `ops_long_name_blocks_pause_after_going_back`.

**How it showed.** Before `ledger upgrade`, a new node gave an order a Hindi name of 100 letters and 200 combining marks. A node of 996f03a2 then answered a cut and a pause of it with 400, "name is longer than 255 characters".

**Cause.** `Value.line` no longer counts combining marks, whatever the format. 996f03a2 checks a group's stored name again at every patch.

**Fix.** Until every shard is at format 8, `GroupJson.requireReadable` holds a name, label or advertiser that a write newly sets to the old limit, as it will be stored. That covers campaigns too, whose price cuts the old release would refuse. Stored texts may stay.

**Tests.** `GroupsTest.untilTheUpgradeNoNewNameIsTooLongForTheLastRelease` failed first.

**Cost.** Such a name gets 400 until the upgrade. Entries of targeting lists are not checked so, as they stand in the way of no pause or cut of a budget or price.
