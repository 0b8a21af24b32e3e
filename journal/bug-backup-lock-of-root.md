# One backup as root made the owner's later backups fail

**Found by** an independent tester, which was a model, with `ops_backup_lock_of_root`.

**Cause.** The fix of bug 5 locks `FILE.lock`, which stays and belongs to whoever made it. After one `sudo`, the nightly job could not open it.

**Fix.** Root gives a lock that it creates to the folder's owner. Deleting the lock after each run would let two runs hold two files of one name, and a lock that all can write would let any user stop the backups.

**Test.** `BackupCommandTest.theLockBelongsToTheFoldersOwnerEvenIfRootMadeIt`, which bites only when the tests run as root. It was written after the fix, and the script is what failed first. **Cost.** None. Two users who are not root still can't share one backup's name.

## A folder that a group shares

Another independent tester, also a model, showed that the fix helped only the folder's owner. The lock now has the folder's group, which may write it if it may write there.
A lock that all may write was rejected, since anybody could then keep the backups out. `BackupCommandTest.theLockIsOpenToAGroupThatSharesTheFolder` failed first, and `ops_backup_lock_of_colleague` passes.
