# Scans of a Valkey or Redis missed users

**Found by** independent testers, which were models.

**How it showed.** Slots that moved during a restore's sweep kept 32 and 40 of 2,000 lost members targeted. Slots that moved while a cluster was emptied left profiles that then counted as another program's keys, so it was never sealed again. And with a stall every 10 s, half of 6,000 expired members were never swept.

**Cause.** A cluster's `SCAN` goes server after server, and misses a key that moves to one that it has passed. The sweep's cursor lived in an object that each fault replaced.

**Fix.** `Servers` scans each server through a bucket that it has. A whole pass notes each bucket's server and that server's epoch before and after, goes round again if any differs, and fails while a slot is half moved. The sweep's place is the end of the token that each write stores, so the next feeder goes on from it.

**What was weighed.** `CLUSTER GETKEYSINSLOT` has no cursor, and a large store's slot would not come within a command's time. A random start leaves 3% unswept after seven rounds of 40%. A key of its own for the cursor would be a stranger's key to an earlier build.

**Tests.** `LostKeysTest`, and `users_reshard_keeps_additions_that_restore_lost`, `users_reshard_jams_emptied_store` and `users_sweep_starts_over_at_each_hiccup`.

**Cost.** A rebuild or a restore's sweep ends only after a pass in which no slot has moved. A cluster gets 256 small scripts every 5 s.
