# An alias within an anchor is lost

State: Fixed.

Found by an independent tester, a model.

**Promise.** O2: the fleet file is read as written, or refused.

**How it showed.** In `config_alias_within_anchor_is_lost`, one exchange has `key_files: &both [*old, secrets/new]` and another `key_files: *both`. `config check` passes, and the second exchange refuses the old key.

**Cause.** `Yaml` uses `YAMLAnchorReplayingFactory`, which does not record the aliases that stand within an anchor.

**Relatives.** With `b: &b {<<: *a, j: 1}`, `*b` has only `j`. Some sound YAML is refused: an alias of `{k: *k}`, a key that overrides a merged one, `<<: [*a, *b]`, and the quoted value `"<<"`.

**Fix.** That factory came with our fix of [aliases](bug-alias-read-as-its-name.md), and is gone again. Every alias is refused, with its line.

**Tests.** `FleetConfigTest.anAliasIsRefused`, and the script, which accepts a refusal as O2 does.

**Cost.** Values must be written out.
