# A request that is too much to read loses all its feedback

**Found by** an independent tester, a model.

**Promise.** A loss in `ext.bid_feedback` frees its bid's money, even if that request gets no bid (W27).

**How it showed.** One request reported 4,000 losses, within `Feedback`'s limit of 4,096. The bidder counted none under any outcome. It took all when they came in forty requests, and all of 3,000 in one. So it takes an unusually large request. The script is `auction_costly_request_drops_feedback`.

**Cause.** When the request's units of effort run out, `OpenRtbDecoder.decode` calls `BidRequest.abandon`, which also clears the losses that were read.

**Relatives.** From reading, a few losses beside a very long `badv` are dropped too.

**Suggested fix.** Read feedback first, under an allowance of its own, and keep it when the rest is abandoned.

**State.** Open.
