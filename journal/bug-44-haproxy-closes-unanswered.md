# Bug 44, HAProxy's part: a closed connection when the last bidder died

**Found by** an independent tester, which was a model, with `wire_known41_no_answer`.

**How it showed.** The only bidder died with 20 requests unread, and HAProxy closed all 20 kept-alive connections without an answer.

**Cause.** When a request fails on a reused connection and its retries run out, HAProxy closes the client's connection on purpose, so that the client will repeat it. No error page or rule runs.

**Fix.** The retries no longer run out. Three failed connections in a row mark a bidder down, a request has 50 retries, and the backend's last server is HAProxy itself, which answers 204.

**Test.** `HastySendersTest.haproxyAnswersOnAKeptConnectionWhenTheLastBidderDiesWithItsRequest`, which failed with the old file.

**Cost.** A bidder that fails three connections in a row gets no bid requests until its next good check, up to 300 ms later.

**Left open.** From reading: a last bidder that accepts and resets 50 connections in a row, while it passes its checks, still uses up the retries.
