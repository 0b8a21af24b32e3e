# After a restore, `MoneyWrittenOff` stays silent

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Severity** low: an alert is missed. The books are right.

**Promise.** O27: `MoneyWrittenOff` fires on over $1 in 15 minutes.

**Trigger.** Money is written off after a backup, and that backup is restored.

**Effect.** The counter falls back to the backup's figure, while the rule subtracts the highest figure of 15 to 75 minutes ago. So for about 75 minutes, new write-offs go unreported up to all that was written off since the backup.
That is when the known write-offs of a restore happen. With a real Prometheus and the shipped rules: $9 written off, a restore, and 15 minutes later $4.50 written off with no alert firing.

**How often.** 2 of 2 runs.

**Cause.** `deploy/monitoring/alerts.yaml`, the rule `MoneyWrittenOff`: `max(total) - max(max_over_time(total[1h] offset 15m)) > 1` takes the counter never to fall.
Plain `increase` is no cure, as a rebuilt replica counts up from zero. Subtracting the minimum of the shard's `max` over the last 15 minutes may do.

**Control.** A restart in place of the restore: the alert fires (1 of 1).

**b6e10370.** It has the same rule. Not run.

**Script.** `ops_restore_hides_write_offs.py` (18 minutes).

**Fix.** The rule also fires when the leader's count is $1 above the lowest that a leader had in the last 15 minutes. A leader has applied the whole log, so its count falls only by a restore.
The minimum over all replicas would fire when a rebuilt one is the only one scraped. The old comparison stays, for what is written off while nothing is scraped.

**Test.** The last case of `alerts-test.yaml`, which failed first. **Cost.** A subquery of 90 steps at each evaluation. What a restored ledger writes off before its first scrape is still missed.
