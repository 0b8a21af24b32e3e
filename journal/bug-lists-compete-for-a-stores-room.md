# Lists competed for a store's room

An independent tester, which was a model, found these in [the fix that keeps room for wins](bug-additions-filled-stores.md). Each stopped campaigns, and none lifted a block or a cap. The tests are in `CrowdedStoreTest`.

## Many audiences took all the shares

A share was an audience's, and a limited token can make any number. With 18 it took a store to nine tenths, and another advertiser's block lists then stopped their campaigns (`users_many_audiences_take_others_room`).

From format 10 the catalog numbers each live list's owner, and `Shares` gives an advertiser two shares in all. With one, a flood would have cost that advertiser's quiet lists their members. Additions stop one share short of nine tenths, which leaves that to uploads. A hash of the name was not used as the owner, since it would take an MD5 for each audience and batch on the books' thread.

## One advertiser took a whole profile

A token added one user to 4,100 audiences, and no capped campaign could bid for that user (`users_advertiser_takes_all_profiles_of_a_user`).

Live lists now leave 256 entries of a profile to wins, and an advertiser may have seven times what it leaves of the rest. So the first gets 3,360, and the next 420. A further addition is dropped and marks its own audience. Evicting a stored member was rejected, since the profile is written before the mark, and a crash between them would lift a block. A limit on an advertiser's audiences would have taken a feature away.

## A rebuild dropped members that had fitted

A live audience took 66% of a store, and an uploaded list then 20%. A rebuild loads the pages beside the first rows, so the same additions met the limit of four fifths (`users_restart_drops_members_that_fitted`).

| Option | Verdict |
|---|---|
| Let a rebuild take additions up to nine tenths | An old flood would take the room of the quiet lists that follow it in the log |
| Load pages in the order of their dates | A list that was replaced after a flood would find its room gone |
| Put the dropped lists off, and read the log again for those that fit | It needs their numbers of distinct users, and a second pass |
| **Note how far the store had room, and for which lists** | Chosen. Only those additions may go up to nine tenths |

The note is the file `held`, which is written at each change of the lists and every 10 s. It has a row and a date, since a batch knows only its first row, and a date lasts a second.

`Room` also counted 128 bytes for a member that takes 80, or 16 if its user has a profile, so a rebuild's batch could drop members 1.5 MB below the limit. It now counts by the store and the profile, and counts no renewal or expired row.

## A replacement took the old list out of force

[An earlier fix](bug-replaced-list-jammed-store.md) made room for a replacement that way, which weakened the promise that a region keeps the old list until it has all of the new. The old list now stays.

Only keeping it would have left the half-loaded list at nine tenths for good, and every live audience would have lost members. So a list that does not fit goes back to its first page, the sweep drops its entries, and it is tried again once the store has a share more room. Refusing it beforehand by its size was rejected, since a member takes 16 bytes or 80, and a replacement mostly has the old list's users.

## What it costs, and what is left

- A replacement that has no room beside the old list waits, and holds up later uploads, until an operator adds memory or deletes the audience. It used to come into force after some seconds in which its campaigns did not bid.
- While such a list is being tried, the store is at nine tenths, and drops the additions that come just then.
- A node on an empty disk has no note, and rebuilds by the usual rule.
- Each new feeder starts the shares again, and four advertisers that all flood use them up.
