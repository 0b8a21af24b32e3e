# A restore brings an erased user back

**Found by** independent testers, which were models, with `ops_restore_undoes_erasure` and `users_restore_undoes_erasure`.

**How it showed.** After the restore of an older backup, an erased user was in a list again, and was retargeted. In one case the profiles node had been down at the erasure. In the other it had since moved to an empty disk, beside a Redis that kept its data.

**Cause.** Only the profiles nodes' files outlast a restore. The erasure was confirmed without them, and they were filled as a side effect of feeding the store, from the store's position.
From reading, a region whose node had missed an erasure also sealed its store before another region had handed that one in.

**Fix.** `ErasureKeeper` copies the erasures on a thread and links of its own, from the first one at each start, whatever the store does. Each of its questions says how many are on its disk, and the ledger logs that as `ErasuresCopied`.
The call waits for that count in the books, so any node can confirm, even one that no profiles node reaches. After a restore, the ledger feeds no store until every listed region has reported.

Waiting for every region's copy was the other way. One region that is cut off would then stop all erasures.

**Tests.** `UsersTest.anErasureIsConfirmedOnlyOnceAProfilesNodeHasIt`, `ErasureKeeperTest` and `UserBookTest.restoredBooksAwaitTheErasuresOfEveryRegionThatIsStillListed`. They need the new command, so only the two scripts ran against the old code. With the new rules taken out of a copy, the tests of those rules failed.

**Cost.** Format 8. An erasure waits for up to one poll of 0.15 s, a sync and a second commit. With every profiles node down it gets 503, though the ledger has made it, and with none listed it gets 409.
After a restore, one profiles node that is down keeps capped campaigns waiting in all regions, until it is started or unlisted. The others' `/readyz` names its region. That wait [has since been narrowed](bug-restore-holds-back-capped-bids.md).

**Left open.** An erasure is still lost with the ledger and all profiles nodes' disks at once.
