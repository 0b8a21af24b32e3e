# Tokens that are limited to some advertisers

**The problem.** An agency could not be given a token without seeing and changing every other's campaigns. Routes for orders, audiences, models, rates and creatives were being added at the same time, so a list of forbidden routes would have been out of date at once.

| Option | Verdict |
|---|---|
| A filtered view of the books for such a call | Handlers read the books' own tables, and writes are judged by the leader, so the view would be a second copy of both |
| Filter the answers | Totals can't be taken apart afterwards |
| **Refuse every route unless it declares itself `scoped`** | Chosen. A route that forgets is closed, and `AdvertiserTokensTest` walks all that are declared, looking for a rival's names |

A check of the path's id was not enough, for three reasons that we found by reading.

- A replica may not have heard of another's new campaign, and would plan a `PUT` as a creation. So the check is in the planner, which runs again on whatever the leader's refusal shows.
- An edit embargoes its campaign as it arrives, so a refused one could still cost another's campaign its bids. What the replica knows is checked before that.
- The repeat of a key shows the campaign without planning anything, so the answer is checked too.

Our commands use `GET /v1/nodes` to find a node that is awake, and take its 403 as that answer. `GET /v1/bidding` stays open, since an import takes its fence from it, and an agency should know why nothing bids.
