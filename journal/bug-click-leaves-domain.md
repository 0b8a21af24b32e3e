# A click led to another owner's domain

**Found by** an independent tester, a model.

**How it showed.** For a creative of `straße.example`, a click for that site went to the `click_url`, and one for `strasse.example` was redirected there.

**Cause.** `ClickDomains` used `java.net.IDN`, whose rules of 2003 turn `ß` into `ss`. Block lists already used the browsers' rules.

**Fix.** A creative's domains and a destination's host both go through the block lists' code. That code drops `www.`, which would have widened `www.only.example` to its whole domain, so clicks keep it. A host in Unicode, which was always refused, is now judged too, and the redirect names its ASCII form.

**Tests.** New rows of `BrowserInputTest.aClickLeadsOnlyWithinTheCreativesDomains`, which failed first, and `reports_click_leaves_domain_with_sharp_s.py`.

**Cost.** None in a bid. Addresses that were served before keep their old digests.
