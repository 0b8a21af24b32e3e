# A backup overwrites nothing, and a block names its epoch

Both faults came from telling two histories apart by a guess.

## `ledger backup` replaced the only copy of an edit

**How it showed.** A campaign was paused and backed up. The sole member got an old copy of its disk, and the nightly job exited 0 and replaced the file. In the new one the campaign was active.

Three fixes had compared the old file with the new: by [its epochs](bug-backup-replaces-later-history.md), by [the end of its win log](bug-old-disk-replaces-later-backup.md), and by [refusing if it can't be read](bug-unreadable-backup-is-replaced.md). Each left a case.
A lock kept two runs apart, and needed three fixes of its own, for root, for a colleague and for a stalled run.

| Option | Verdict |
|---|---|
| Compare the log's index too | A ledger on an old disk passes that index again within minutes. |
| Keep a hash chain of all entries, and prove that one backup descends from the other | It is exact, but needs the chain's links back to any backup that may exist. |
| Keep the last few files under numbered names | The wanted one is still lost, a few nights later. |
| **Never overwrite, and name the file if given a folder** | Chosen. The comparison and the lock are deleted, with six scripts. |

The file is downloaded under a name of its own, checked and synced. The final name is then taken by creating an empty file, which fails if it exists, and the download is moved over that.
A hard link would do it in one step, but some file systems that take backups have none. A crash between the two steps leaves an empty file, beside the whole download.
The name has the books' time, which stands still while the ledger waits for its clocks, so a name that is taken gets a suffix.

**Cost.** A job with a fixed name fails from its second run on, and says why. Operators must delete old backups themselves.

**Test.** `BackupCommandTest`.

## A block from another restore was believed

[Blocks named their ledger](bug-blocks-name-no-owner.md) by something that outlasts restores. So a drill's win log, copied over the real one's, passed every check, and that node listed the drill's wins. This was known from reading.

Naming only the present epoch would not do, since the blocks from before the restore rightly name an earlier one. So `Owners` gives each range of offsets its owner.
A restore already noted where the win log ended, and from format 9 it notes the history's end too. It takes that at the end of its entry, as a large entry's history is flushed before the files hear of the new range.
Within such a range nothing else is believed: no block of the lost ledger, and none without an owner.

An epoch that began before format 9 names its own tag from the upgrade on. Nothing says at which offset that was, so there a block of format 8 is still believed if it names the ledger, and an older one always. Rewriting them would change bytes that all replicas and backups share.

**Tests.** `BlockLogTest`, and `LedgerTest.aWinLogFromAnotherRestoreOfTheSameBackupIsRepaired`.

## Tried by another

A model that had not written the fix ran the script of the nightly job. The job now exits 1, and the campaign is still paused in the file.

It found that the runbook's first step of an upgrade failed: it gave a folder to `ledger backup`, and the release that runs at that point takes none. The step now names a file.
This build's command did back up a ledger of 76440c80 into a folder. One node restored that file at format 9 with its 175 wins, and bid again.
A first restore on three nodes had no leader 15 s after they had started, under a load of 130 on eight processors, and the script gave up. That was not repeated on three nodes. Blocks of another restore were only read, not tried.
