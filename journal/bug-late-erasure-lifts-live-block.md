# A late erasure lifted a live block

An independent tester, which was a model, held up an erasure that had a fence, and added its user to a live block list meanwhile. The erasure got 200, and the blocked user then got 16 of 20 bids (`users_late_erasure_lifts_live_block`). With an uploaded list it got 412.

**Cause.** The fence was checked only against the lists that have the user, and the books don't hold a live audience's members. An addition also had no place among the edits.

| Option | Verdict |
|---|---|
| Refuse the erasure after any addition | Every write has a fence, named or not, so a busy pixel would keep all erasures out |
| End only the additions from before the fence | The call would say "erased" of a user who is still targeted |
| A table of marks, by a few bits of the hash | One page of 4,096 additions would refuse about a fifth of the erasures that it overtook |
| **Keep the marks of the users who were added last** | Chosen. It is exact for any fence that is not old |

**Fix.** From format 10 each addition takes a mark, and `RecentMarks` keeps those of the last 65,536 users, for one to two hours. A forgotten user has the newest forgotten mark, so doubt refuses. The upgrade counts as such a mark if there is a live audience, since earlier additions had none. A fence that the caller did not name moves on while the caller waits, as for any write.

**Tests.** `LiveAudiencesTest.anErasureIsFencedByItsUsersAdditionAndByNoOthers` got 200 before the fix. `LiveAudienceFeedTest` has a pixel and a flood, and `AudienceUpgradeTest` the upgrade. The script now gets 412, and 0 of 20 bids.
The erasures of `users_rebuild_revives_member_after_slow_erasure` now get 503, since their node stood still while their users were added. That script would have passed with nothing to check, so it now also requires that those users stay.

**Cost.** By count, up to 3 MB of the first shard's heap and 0.7 MB of its snapshot. The test that held the books to 5,000 bytes for 50,000 members now allows 12 bytes for each at first, and the same 5,000 after two hours. A named fence that is older than an hour, or than 65,536 additions, may earn a needless 412.
