# A restore by the manual, run as root, leaves nodes that can't start

**Found by** an independent tester, which was a model, on b37adb33. Its account follows, with that commit's line numbers.

**Severity** low: the outage lasts until somebody runs `chown -R`. No data is lost.

**Promise.** O14 with O1: the restore steps give a fleet that starts, on the documented install.

**Trigger.** The units run nodes as `tamberlane`. The install steps say `sudo -u tamberlane` for `ledger init`, but step 3 of "Backup and restore" in docs/ledger.md has no such word.
Root's backup has mode 0600, so the node's user can't read it either. Root empties the folder and runs `ledger restore`.

**Effect.** It prints "is ready to found a cluster" and exits 0. The files are root's and closed to others, so the node exits 1 with a stack trace: `AccessDeniedException: .../layout`.
The script uses `setpriv`, and systemd was not run. By its manual, `StateDirectory=` leaves files alone when the folder itself already has the right owner, as an emptied one does.

**How often.** 2 of 2 runs, one of them from the release archive.

**Cause.** `Backup.restore` (133-161) and `DataDir.claim` (33-48) write as the caller, whoever owns the folder. Refuse or hand the files to the folder's owner, as `BackupCommand.lockFile` does, or add the user to the step.

**Control.** The node's user is given the backup and runs the restore: the node starts.

**b6e10370.** The script fails there in the same way.

**Script.** `ops_restore_as_root.py` (needs root).

**Fix.** `ledger restore` and `ledger init` give what root has added to the folder's owner, or to the owner of the nearest folder above if it was missing. They do so after a failure too, and follow no link.
Refusing was rejected, since the node's user can't read root's backup either. If root owns the parent too, the units' `StateDirectory=` should hand the folder over, which was not run.

**Test.** `DataDirTest`, which failed first and needs root. The script passes. **Cost.** None.
