# `config check` calls a file valid that the node has refused and can't restart with

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Severity** low: a step misleads, and the node stays down until the slip is undone. No data is lost.

**Promise.** O2: on a node's machine, `config check` fails on "anything that nodes can't run with". The runbook's whole answer to `ConfigRefused` is "Run `config check` there, before the node restarts".

**Trigger.** Overwrite a signing key's file, or change `shards`. `tamberlane_config_refused` goes to 1. Run `config check FILE --role bidder`, or `--name LEDGER`, on that machine.

**Effect.** It prints "is valid" and exits 0. The operator restarts the node to clear the alert, and it exits at once, with "key 1 had another value" or "was written with format 1, shards 1". Step 2 of an upgrade gives the same false go-ahead.

**How often.** Every time.

**Cause.** `FleetCheck` (constructor, lines 39-56) reads only the file and what it names. These two refusals, `ConfigWatch.requireCompatible` (75-91), are repeated at a start from the data folder: `DataDir.claim` (41) and `KeyRecord.unrecorded` (53).
Either compare with `layout` and `signing-keys-v1` where they exist under `data_dir`, or have the runbook send the operator to the node's log, which names the cause.

**Control.** A misspelt setting: the nodes refuse it, and so does `config check`.

**b6e10370.** The script fails there in the same way.

**Script.** `ops_check_passes_refused_file.py`.

**Fix.** `config check` compares the file with the data folders on its machine, by the code that a start uses: each ledger node's `layout`, and `signing-keys-v1` in each folder under `data_dir`. It writes nothing.

**Tests.** `DataDirTest`, which failed first, and `SettingsCheckTest`. The script passes, and CI requires that.

**Cost.** The folder of a retired bidder can fail the check, which names it. The check can't find a folder that `--data-dir` puts elsewhere.
