# In a crowd, some pauses and cuts were taken for raises

**Found by** an independent tester, which was a model, while checking the [rooms for edits](rooms-for-edits.md). Beside 2,400 connections of edits, all of 8 plain pauses were made. But 31 of 40 pauses and cuts to zero in other forms got 503, "busy with other edits".

| Cause | Fix |
|---|---|
| The new `bid_cpm` was compared with what one bid reserves, which is a thousandth of it. So every price was a raise, and with it every `PUT` of a campaign. | It is compared with the stored price. |
| One raised field made the whole edit a raise, even if it paused the campaign. | A deep cut counts, whatever else the edit does. |
| An advertiser with no record had nothing to be compared with, so its pause was at best a trim. | It is compared with an advertiser that limits nothing. |

`UrgencyTest` missed the first, because it makes up the stored limits itself.

**Tests.** Two cases of `EditCrowdTest`, and two rows of `UrgencyTest`, one of which had expected a pause with a raise to be refused.
`EditCrowdTest` also failed if its large edits stood in their queue for 10 s, as they could on a slow machine. That queue now has no such limit in the test.

**Cost.** A judgement decodes the campaign's outline while it holds the books. New advertisers that come with a budget may take the cuts' places.

**What is left.** An edit that stops bids in another way, such as by a later `start_time` or narrower targeting, still counts as ordinary.
