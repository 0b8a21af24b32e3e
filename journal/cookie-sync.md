# Cookie sync, and matching on any id

## The problem

On the web, caps and audiences reached almost nobody: no exchange had a `buyeruid` of ours to send, and `user.id` was never read. And only a request's first choice of id was looked up, so a sync would have broken today's lists. A user who was listed under an `eids` id got no bid once a `buyeruid` came too.

## Which ids are looked up

| Option | Verdict |
|---|---|
| All ids, for caps and audiences | A win is filed under at most four, and the same wins would have to be told apart across kinds. It also changes what every cap counts |
| A second question to the store, if the first id is in no audience | Two waits of 3 ms, for most requests, since most users are in no list |
| All ids, only if the best match has audiences | The question is asked before later imps are matched, and before a refused campaign gives way to the next |
| **All ids in the one question, if the store has any audience. Caps count the first choice only** | Built |

So a fleet without audiences hashes and asks exactly what it did. In a fleet with one, a capped request pays for its further ids too, though its campaign has no audience. We did not time that.

A question says whether it had all of its request's ids. One that did not, because the first audience came meanwhile or there were over 96 spellings, still judges caps, and passes no block list.

## `user.id`

Its wins are filed under its hash mixed with a key of the exchange, so that two exchanges' user 17 have two counts. Lists and erasures have no way to name an exchange, and a form such as `google:ID` would have made every export need rewriting. So a list matches the plain id, and an erasure also names the mixed hash for each exchange that uses it.
The price is that a list's entry matches that text at any such exchange, as it already did for any `buyeruid` or `eids` id. An exchange that loses `uses_user_id` was no longer reached by erasures, until [a later fix](bug-erasure-misses-own-ids.md).

## The sync

Nothing is stored, so faults have little to act on: any bidder answers, with or without a ledger. The signals go through the same `PrivacyPolicy` and the same macros as a bid request's. A parameter that can't be read, such as an unfilled `${GDPR}`, is an opt-out.
No macro may stand in the host of `sync_url`, and values are percent-encoded, so no caller chooses where it leads. A cookie that is not 32 hex digits is replaced, since its text would go into that address. It is not renewed on use, so that it ends within 13 months.

## An independent try

A model that had written none of this called a sync and a pixel on real processes with 41 queries and headers each. One fault showed: a sync passed over `GDPR=1`, `US_PRIVACY=1YYN`, `gdpr%3D1` and `cb=1?gdpr=1`, and so gave those browsers an id.
It can't refuse unknown parameters as the pixel does, since exchanges add their own. So a signal's name in another case, with an escaped `=`, or after a `?` or `;` now counts as unreadable. Any other misspelling is still passed over.

Twelve requests with several kinds of id matched as the manual says. One of them had 201 `eids`, and got neither a targeted nor a blocking bid. A cap by `user.id` held at its own exchange in JSON and protobuf, did not reach another exchange, and was lifted by an erasure. It worked at format 8 too.
Only the first `Cookie` header is read, so a proxy that turns HTTP/2 into HTTP/1.1 must join them.
