# One proxy's 502 ends `bidding stop`, though a majority is in reach

**Found by** an independent tester, a model.

**Promise.** A command tries each `--url`, and its cut or stop takes hold within 2 s whenever a majority is in reach (R10, A11, A44).

**How it showed.** Each of three ledger nodes stood behind an HTTP proxy, and the first node was killed. `bidding stop` with all three URLs exited 1 in 5 of 5 tries, with "answered 502; is it an admin URL?", and bids went on each time. When that proxy hung up instead, all 5 stops took hold. The proxy is the script's own. The manual describes nginx and HAProxy in front of the admin port. The script is `admin_proxy_error_ends_stop`.

**Cause.** `AdminClient.answerOf` throws for any refusal but 503, even one that is no problem document and so came from no ledger node. `Race.run` then asks nobody else, and cancels the attempts under way.

**Relatives.** From reading: every command does so, an import of cuts included, and also at a 504. So does one node's 401 while a new token has reached only the others' fleet files.

**Fix.** A 502 or 504 counts as that node's failure, as a 503 does. A large file still goes to no other node, since it may be what ended the first. One node's 401 was [mended later](bug-one-401-ends-stop.md).

**Test.** `ProxyErrorsTest` fails without the fix.

**Cost.** Where every URL answers so, the command fails after 3 s, and not at once.

**Tried.** Counting a 502 or 504 as that node's failure in `answerOf`, except after a large file, passed a new unit test. It was ready too late to land, and the script was not run against it.
