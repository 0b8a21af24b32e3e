# A request that is too much to read loses all its feedback

**Found by** an independent tester, a model.

**Promise.** A loss in `ext.bid_feedback` frees its bid's money, even if that request gets no bid (W27).

**How it showed.** One request reported 4,000 losses, within `Feedback`'s limit of 4,096. The bidder counted none under any outcome. It took all when they came in forty requests, and all of 3,000 in one. So it takes an unusually large request. The script is `auction_costly_request_drops_feedback`.

**Cause.** When the request's units of effort run out, `OpenRtbDecoder.decode` calls `BidRequest.abandon`, which also clears the losses that were read.

**Fix.** Such a request is read again for nothing but its feedback, under an allowance of its own. Protobuf uses a shape with only that field, since its parse may be what ran out. Reading feedback first would have cost every request a second pass.

**The same kind.** The manual admitted that feedback was dropped from a request that got 400 or was shed in an overload. Both are now read in the same way, after their answers, and a shed one only at an exchange with `bid_feedback`.

**Not done.** A loss that the ledger can't take is not kept on disk. It could only free money sooner, and in a spool it would compete with wins, which it outnumbers twenty to one at a win rate of 5%.

**Tests.** The auction module's `FeedbackTest`, which failed first with 4,096 losses and with 3 beside a long `badv`, and the bidder's `RouterTest.hearsTheFeedbackOfAShedOrMalformedRequest`.

**Cost.** At such an exchange, shedding a request saves less, as its syntax and its tokens are still checked. That was not timed.
