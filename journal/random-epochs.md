# Random epochs, marks for old ledgers, and vouching

## Two bids had one id

A bid's id was its shard, lease, thread and number, and a restore had to pick lease ids that no lost ledger had used. [Clocks, and then a drawn offset](bug-restore-repeats-bid-ids.md), brought a repeat down to one in 4 billion for each lease.
That entry rejected putting the epoch into the id, because it would change the ids of lines that are in win logs already. It does not, if only new epochs go in.

A tag that is drawn has bit 62 set, and an old one is a wall time, far below that. So a token or a row says by itself which form its id has, and no format is needed to print it.
The other 62 bits are random. A founding draws too, since a ledger that was founded anew used to start its lease ids again from the same number.

The cost, from the encodings, is up to 13 characters in each id and 4 in each notice URL. Its effect on speed was not measured. 48 bits would have saved 5 of those 17 characters, and were not worth a second argument about odds.
Lease ids still skip ahead at a restore, because the books tell repeats by lease and number alone, over all the epochs that they descend from.

## Disks of two ledgers served as one

Ledgers that 0.1.0 founded all have one origin, and a disk that stopped in its first seconds has none. `ledger upgrade` now logs a random mark, which each replica copies to its origin as it applies the entry.

Refusing unmarked disks at that moment would split the ledger. The leader applies first, and its followers learn of the commit only from a call that they would then refuse.
So there are two steps. A marked disk stays kin of unmarked ones until it has heard every member with the mark, or one that has. Only then is it *sealed*. The upgrade needs all members up, so that takes seconds.
`LineageTest` runs the marks in random orders, and `FirstReleaseOriginTest` upgrades real disks of 0.1.0. The second failed at first, because the mark was read only while the epoch was unknown.

A copy of such a ledger's own disk from before the upgrade is refused too, and must be emptied. A foreign disk that had joined before the upgrade is not found by it.

## Vouching

An old copy of a disk is, byte for byte, the disk of a node that stopped at that time. [No check on the node can tell them apart](bug-vouch-for-cut-log.md), and the peers that could are the ones that are down.
So the command now says what can be lost, and needs `--accept-loss`. The HTTP call is unchanged.

One witness is left: a running broker knows a ledger time that was committed, and could show that a log ends before it. We did not build that. It proves a loss only if a broker has outlived the outage,
its silence proves nothing, and the operator who can't start another node would have to accept the loss or restore an older backup all the same.
