# One disk error left a bidder unready for good

**Found by** an independent tester, which was a model.

**How it showed.** After a full disk in one outage, every bidder failed `/readyz/notices` in the next, and HAProxy dropped 20 of 20 wins.

**Cause.** Only a successful append cleared the flag. Once the ledger had taken the refused wins from memory none was tried, and the failing check kept new ones away.

**Fix.** A second after a refused append, `ThreadedSpool` writes and syncs 64 KB, and repeats that until it works. A real append cancels the probe, so a disk with room for the probe but not for the wins does not flap.

**Tests.** `NoticeCommitterTest.aDiskThatIsSoundAgainSaysSoWithoutAnotherWin`.

**Cost.** One write a second while the disk fails.
