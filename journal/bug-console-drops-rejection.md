# The console drops a rejection when a colleague changes the ad's weight

State: Fixed.

Found by an independent tester, a model. It is a regression of b15ab412. The console of b3ad4fd6 asks a question at the second save, and then stores the rejection.

**Promise.** docs/campaigns.md: a rejected creative never bids there.

**How it showed.** In `console_drops_rejection`, a user records a rejection while a colleague changes that ad's `weight`, which keeps its `crid`. The save is refused, and the page says that the form has the user's edits on top. The second save says "Nothing has changed". The ad stays approved, and makes 40 bids in 40 requests.

**Cause.** `rebased` in patches.js takes a change of any field but `exchanges` for a new ad, and then puts the colleague's `exchanges` in place of the user's.

**Relatives.** From reading, the user's edits of `adid` and `ext` go the same way.

**Fix.** A new weight is no new ad. On an ad that is new, the user's rejections, `adid` and `ext` stay, and only other statuses give way to the stored ones.

**Tests.** `ConsoleFormsTest.aVerdictOutlastsAColleaguesEditThatCannotMakeItUnsafe`, whose three cases failed first, and the script.

**Wrong guess.** We had dropped every verdict because each is on one ad, and missed that dropping a rejection lets an ad bid.

**Cost.** None.
