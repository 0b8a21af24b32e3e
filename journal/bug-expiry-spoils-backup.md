# A backup that met the expiry of old wins could not be restored

**Found by** an independent tester, which was a model, on real processes: `stress_expiry_spoils_backup`.

**How it showed.** The oldest file of wins expired while a backup was reading it. The download ended with 200 and a manifest, and `ledger restore` refused it for a hole.

**Cause.** `BlockLog.scan` took a missing file for one that had expired, and went on from the next. That is harmless before a scan's first block, and wrong after it. Downloads of wins and the invoice report had the same hole, unnoticed.

**Fix.** Every scan holds its place (`Holds`), and neither log expires past a hold. A backup takes both holds before it captures the books. A scan that still meets a gap fails, so the download breaks off.
Wins expire whatever holds them once they are a day past the retention, or one stalled client could fill the disk. A download with a cursor checks it again as each shard begins, since the earlier shards may have taken hours. That check has no test of its own.

Only failing was rejected: at full load a file expires about once a minute, so a slow backup would seldom finish. Keeping the files open would take a descriptor for each 64 MiB.

**Tests.** `BlockLogTest` has a scan under which the log expires, and one that falls a day behind. Both failed first. The script passes.

**Cost.** Up to a day more of wins on disk while a reader stalls. The history is held for as long as a backup lasts.
