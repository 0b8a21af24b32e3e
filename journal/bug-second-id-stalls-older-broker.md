# A win for two ids breaks the link to a broker of b3ad4fd6

Found by an independent tester, a model. State: Open. It came with c55f993e, and needs a fleet that runs b3ad4fd6 at format 8. A roll from 996f03a2 passes.

**Promise.** CHANGELOG.md lets a fleet roll in any order, though it speaks only of 0.3.0-beta.2.

**How it showed.** In `users_second_id_stalls_older_broker`, the bidder is upgraded first, and wins for two `eids` ids. The broker closed the link again and again. That notice got 503, as did two of five for an uncapped campaign. All six wins were on record after the roll.

**Cause.** `Format.OTHER_USERS` is 8, which b3ad4fd6 already claims. Its `NoticeRun` refuses the three new numbers.

**Relatives.** We did not try a ledger node of b3ad4fd6 that follows a newer leader.

**Suggested fix.** Give the further ids a format of their own. Upgrading the bidders last avoids it.
