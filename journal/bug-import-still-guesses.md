# An import still dropped rows above the header, and split some ids

**Found by** an independent tester, which was a model, as what was left of bugs 20 and 21.

**How it showed.** `a;paused` or `paused,a` above `id,status` was skipped as a title. The blocked segment `1,23,456`, or `12,345` before a no-break space, became several. Each import got 200.

**Cause.** A row above the header was read as the header says, though such a row is most likely pasted from elsewhere. And the check for formatted numbers knew only groups of three and ASCII spaces, while a later step strips no-break spaces.

**Fix.** Rows above the header are read under every separator, and a stored id or a list of creatives in any cell refuses the file. The check for numbers knows Indian grouping, and looks past any space, an invisible character, an apostrophe and a last comma.

**What was rejected.** Refusing an id beside an amount in any order, which would refuse the title `Week,12` in every file. A row that creates a campaign has creatives, so those mark it instead.

**Test.** New cases in `CsvTest.noCampaignIsSkippedAsATitle` and `aCellThatALocaleWouldReadAnotherWayIsRefused`. All failed before.

**Cost.** A title with a cell that is exactly a stored campaign's id is refused by its row number. Titles can now take thousands of look-ups, so each shard catches up once for all of them.
