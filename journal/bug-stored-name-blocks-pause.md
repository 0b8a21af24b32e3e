# An accepted name made an order refuse every pause

**Found by** an independent tester, which was a model, with `admin_stored_name_blocks_group_pause`.

**How it showed.** An order took a Hindi name of 239 characters. Every later patch got 400, "name is longer than 255 characters", and its members went on bidding. Exports of campaigns with such text could not be imported.

**Cause.** `Value.line` checked the length and then normalized to NFC, which turns some letters into a letter and one or two marks. So it stored text that it would not read. And a group's patch validated the whole merged group.

**Fix.** The limit of 255 is now checked after normalizing, and does not count combining marks. A patch of only a group's status and budgets validates nothing else that is stored.

Merely moving the check would have refused names that the last release accepted, and left every stored one unfit for a `PUT` or an import. Not counting marks accepts all that could have been stored. A second limit of 765 UTF-16 units, the most that normalizing made of 255, bounds the memory as before.

**Tests.** `StoredTextTest` fills a name with each letter that NFC changes, and reads it back. `GroupsTest.aNameThatGrowsWhenItIsStoredBlocksNoWrite` goes through the API. That one also showed that such answers broke the `maxLength` in our own OpenAPI file, which now says 765.

**Cost.** None. Some longer names are accepted.
