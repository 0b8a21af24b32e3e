# One busy user ended a bidder, or stopped everybody's capped bids

An independent tester, which was a model, found both with `stress_busy_user_kills_bidder` and `stress_busy_user_stops_capped_bids`. One id had won about 4,000 times under caps, so its profile had 64 KB. At 3,000 of its requests a second, the other users got 0% to 10% of their capped bids. At 7,000, a bidder with 384 MB ran out of heap within seconds.

## Causes

- A question asked for the user once for each request, so the store was asked for 200 MB a second, and every answer missed its 3 ms.
- Questions are pooled, and kept their profiles until they were used again. That is up to 256 questions of 256 profiles on each thread.
- A question that nobody awaited any more was still sent.

## Fix

A question names each user once. It lets go of its profiles when its requests have gone on, keeps none that comes later, and is not sent after its time.
`LargeProfiles` remembers the users whose profiles have 4 KB or more. Each may be looked up at 12.5 MB a second on a bidder, and all together at 20. A late answer costs its user sixteen times as much, so a store that many bidders press gets relief. Past its rate a request is treated as if the store were silent, so only that user's capped bids are lost.

## What we tried

- **125 KB a second for each user.** We chose that so that 150 bidders together could not load a store. Both scripts then failed in their set-up: the user could not even collect its 4,000 bids on an idle fleet. A limit that bites when nothing is short is a new fault, so the rate rose a hundredfold, and late answers now bring it down.
- **Remembering the large profile for 100 ms,** as the tester suggested. We did not build it. It spares the store, but every request still walks the profile for each capped campaign, so a rate was needed anyway. It would also use up slack in the 2 s within which a win must count.

## Tests and cost

Three cases of `LookUpsTest` failed before. The other users now get 99% of their capped bids beside the busy one, as without it, and the bidder lives.
Each user in a question is compared with the earlier ones, and the table takes 96 KB. A region of many bidders with one such user was not run.
