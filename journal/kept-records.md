# Deleting campaigns, and keeping months

Both are about what a ledger holds after years. Archived campaigns counted against a shard's 500,000 for good, and spend went after 92 days, which is too soon for a year's accounts. Neither design below was measured at full size.

## A deleted campaign keeps its book

| Option | Verdict |
|---|---|
| Drop the book, and use its number again | Bids, notices, listings and marks name a campaign by number. A notice of any age may still come from a spool, and would be booked on a stranger |
| Drop the book, and leave a hole | Every rule that looks a number up would need a case for the hole, and an order's spend is the sum of its members' books |
| **Empty the book, and stop counting it** | Chosen. Deleting is one ordinary edit, to no ads and no budget, and a flag. No money rule changes |

The ads and lists, which are most of a campaign, are freed on every node, and its blank days are no longer written to the history. Its id, number and sums stay, so a shard takes at most 1,000,000 deletions. A platform that makes 500,000 campaigns a shard in a year thus lasts three years and not one. Going further needs numbers that can be used again.

A day counts as one on which the campaign bid if brokers reported a bid, or it has a win. Money that was only leased must have returned, but does not make the day count. Otherwise no campaign that had been active could be deleted on the day that it was made by mistake.

## Months are summed as their days become final

| Option | Verdict |
|---|---|
| Keep the history for 25 months | It also has a record of each win, so its disk would grow eightfold |
| Write each campaign's months to the history again before they expire | About 4 KB a campaign at each turn of the month, or 1.6 GB for 400,000 |
| A row for each advertiser, order and exchange in the snapshot | About 2.7 M rows for 10,000 orders on ten exchanges, though no report groups by both |
| **Rows by advertiser and order, and by advertiser and exchange** | Chosen. About 30,000 rows a month for 2,000 advertisers, which are packed into 1.5 MB once the month is two back |

Those sizes are estimates. A report takes a month from the totals only once its days have begun to expire, so recent months read as before. It adds the days that are still in the books, which after a long outage can be older than the history. Months are dropped by their count and not by their date, since no clock may destroy data.

Totals begin with the month after the upgrade. Reading the days before it back would have the applying thread read 92 records a campaign, which takes 2.8 s for 40,000. `HistoryTest`'s bound on the books' growth rose by the 60 bytes that a month takes.
