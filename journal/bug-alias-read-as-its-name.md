# A YAML alias in the fleet file is read as its own name

State: Fixed.

**Found by** an independent tester, a model.

**Promise.** The fleet file is YAML, `config check` refuses what nodes can't run with, and an advertiser is never charged more than the exchange bills.

**How it showed.** A second exchange had `seat: *ours` and `price_macro: *price`, for anchors in the first. `config check` called the file valid. Bids went out with the seat `ours`, and with the word `price` in place of the macro.
No exchange fills that in, so a win of $0.002 was charged at its bid of $0.01.

**Cause.** `Yaml.read` uses Jackson's tree, which turns an alias into the text of its name. Every setting that takes free text accepts that.

**Relatives, from reading.** An alias as a `data_dir` names a folder beside the fleet file. One in `key_files` names a new file, which `config keygen` then fills. Others are `host`, `eid_sources`, `bid_ext` and a token's `advertisers`.

**Script.** `config_alias_read_as_its_name`.

**Fix.** An alias is refused, with its line. So are settings after a line of `---`, which were passed over.

**What failed.** Jackson's `YAMLAnchorReplayingFactory` came first. A second tester, a model, showed that it silently drops an alias inside an anchor.

**Tests.** `FleetConfigTest.anAliasIsRefused`, whose inputs were seen to be misread first, and `aSecondDocumentIsRefusedUnlessItIsEmpty`, which failed first.

**Cost.** A file with an alias must be edited before the upgrade.
