# The console approves an ad that a colleague has replaced

State: Fixed.

Found by an independent tester, a model.

**Promise.** docs/campaigns.md: a verdict is on one ad.

**How it showed.** In `console_approves_colleagues_new_ad`, a user records an approval while a colleague replaces the markup. The save is refused with a text that names the new markup. A second save asks nothing, and the unreviewed ad makes 40 bids in 40 requests where approval is required.

**Cause.** `rebased` in patches.js merges by field, so the status lands on the new ad, and the write names the current version.

**Relatives.** From reading, a rejection lands on the new ad too.

**Fix.** If the colleague changed anything of an ad but its verdicts, the form takes the colleague's verdicts on it.

**Tests.** `ConsoleFormsTest.anApprovalIsNotCarriedOverToAColleaguesNewAd`, and the script, which failed first.

**What failed.** To let the form drop a rejection, we had it name the version in every edit of an ad. A colleague's cut then refused an approval, which `ConsolePagesTest` caught. It now names the version only when it drops a verdict or makes one pending.

**Cost.** The user enters the verdict again, for the new ad.
