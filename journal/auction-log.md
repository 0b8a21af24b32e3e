# The auction log, and clicks without state

## The problem

Only wins were on record, without their site or price bid, so nothing could be trained and no report could group by site.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who formats a line | The request's thread, into its own buffer of 4 MiB, which the writer swaps every 100 ms | Binary records would need every field written twice. Not measured |
| When a bid is logged | Once its response is known to be sent | Logging at the auction lists bids that missed their deadline as if they had lost |
| Sampling | By a hash of the bid's id | A draw at each bidder would keep a bid with its loss only at the square of the share |
| At `max_bytes` | The oldest files go, and are counted | Stopping would keep old lines for ever, and lose the new ones |
| A click's page | Signed into its token | A look-up fails at a bidder that lacks the campaign, and an edit would move ads already served. The address is up to 1,460 bytes |
| A reported loss | A token of its own purpose | Judging a loss token by the present settings would make old reports final when `final_losses` is turned on |
| The advertiser's name | Added to a definition as it is sent | Putting it in the offer would change every stored campaign's bytes |

A line with a domain that had no host at first said `"property": ""`, and one with no domain left it out. Grouping then gave two rows with one key, which a model refuses. Both now leave it out.

## Cost

One region on three shared processors, with the generator: one bidder thread, 4,000 campaigns, 10,000 requests a second, everything logged. Runs alternated, and each figure is over 12 s, without the compiler's threads.

| CPU seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The bidder, with no log | 7.22 | 7.22 | 8.15 |
| The bidder, with it | 7.08 | 6.64 | 8.16 |
| Of which the writer | 0.18 | 0.17 | 0.19 |

The writer takes 1.5 µs and 33 bytes for a request, and no line was dropped. The processors were saturated, and 0.5% to 1.1% of answers were late with the log and 0.5% to 0.7% without, so the first two rows can't show the request thread's share.
That needs `bench` on a quiet machine. A logged notice also makes a string for its bid's id, which is the log's one piece of garbage for each line.
