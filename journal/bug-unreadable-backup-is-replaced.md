# `ledger backup` replaces another ledger's backup if it can't read it

State: Fixed. [A backup now overwrites nothing](backups-never-overwrite.md), which replaced the fix, test and script below.

**Found by** an independent tester, a model.

**Promise.** A backup of a ledger with another founding is never replaced.

**How it showed.** Root saved a backup in the folder of the nightly job's user, as with `sudo`. The ledger was lost and founded anew. The nightly job exited 0, and replaced the only backup with one of the empty ledger. It refused when its own user had taken the first.

**Cause.** A backup is for its owner alone. `Backup.areOfOtherLedgers` takes any `IOException`, such as a denied access, to mean that the old file is no backup. A rename needs only the folder's permission.

**Relatives, from reading.** A passing read error on the old file has the same effect.

**Fix.** A file that can't be read is not replaced. A damaged one is judged by what comes before the damage.

**Script.** `ops_unreadable_backup_is_replaced`.

**Cost.** The backup job fails, and saves nothing, for as long as it can't read the old file.
