# One edit of an order ran every ledger node out of memory

**Found by** an independent tester, which was a model, on real processes: `admin_group_edit_kills_ledger`.

**How it showed.** An order with a gigabyte of campaigns got an `end_time`. All three nodes exited, and did so again as they replayed the entry.

**Cause.** The feed of definitions kept each offer as bidders get it. That had been the book's own array, until groups began to add times and caps. It was then a second copy, which nothing counted.

**Fix.** The feed keeps the book's array, and `CampaignTable.publish` adds the groups' part to one page as it is sent. A page is weighed by what is sent. The copies were never stored, so no format changes, and a log that holds such an entry replays by the new code.

**Tests.** `OfferCopiesTest` gives an end to 100 MB of campaigns, and measures the live heap after the entry and after a restart. It grew by 100 MB before. The script passes at its half size.

**Cost.** The leader makes those copies for each broker that fetches, about 1 MiB at a time. We did not measure that.
