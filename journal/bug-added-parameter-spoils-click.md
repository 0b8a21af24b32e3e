# A parameter that a script added to a click's address led to a wrong page

**Found by** an independent tester, a model.

**How it showed.** With `&visitor=12.ab` behind an encoded destination, the click led to `/sale&visitor=12.ab`. With it before `to`, the click led to the `click_url`.

**Cause.** `Destinations` looked for the text `?to=`, and took all that followed.

**Fix.** `to` may be any parameter of the query, and an encoded value ends at the first plain `&`. The tester's rule alone would have cut the query off an address of which only the scheme is encoded, so a value with a plain `?` is taken whole. So is a plain destination, whose own parameters can't be told from added ones.

**Tests.** `BrowserInputTest.aClickLeadsOnlyWithinTheCreativesDomains`, which failed first, and `reports_added_parameter_spoils_click.py`. The fix costs a bid nothing.
