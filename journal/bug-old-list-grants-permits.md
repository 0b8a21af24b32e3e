# An old list of members granted permits, or stopped them all

**Found by** an independent tester, a model (`ledger_removed_node_votes_for_permits`, `ledger_stale_list_stops_bids`).

**How it showed.** A member that had missed a change, with a replaced node, kept a broker bidding for 4.6 s after a confirmed pause. After two changes, such a member alone stopped all bids.

**Cause.** A quorum was a majority of every list that a live ballot named. Lists had no order, so a broker forgot the new one when it lost those who knew it, and could never dismiss an old one.

**Fix.** Votes and embargo notes give the last list in the replica's log, with its index and whether it is committed. `NewestMembers` remembers the newest committed one. A replica that is behind it calls for a majority of it too, and 6 s later for that alone. By then a broker has any older edit from the log. Embargoes count in the same way, as the old list would have refused every cut.

Our first design had one memory for all. A listed node of another ledger with a longer log would then have superseded the real members, so lists are compared only within an epoch.

The testers suspected a relative, and it was real. Each replica reports its clock and settings with its own list of members, by which the books count majorities. One report with an old list of one changed the ledger's settings. The leader now drops a report whose list is not its own, and `LedgerTest.aMemberThatReportsAnOldListOfMembersIsNoMajority` fails without that.

**Test.** `QuorumTest.replicasThatMissedAChangeMakeNoMajorityByTheirOldList` and `aListThatWasSupersededLongAgoStopsNeitherPermitsNorCuts` fail when the new field is ignored. Both scripts pass. The simulator's members still never change.

**Cost.** A vote or note carries the names once more. Older readers pass over them, and count as before.
