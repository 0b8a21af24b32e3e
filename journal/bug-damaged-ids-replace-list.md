# Rounded ids, or rows with bars, replace a good block list

**Found by** independent testers, which were models, with `users_spreadsheet_ids_accepted`, and with a list whose columns had `|` between them.

**How it showed.** The upload succeeded with the right number of members, and the list named nobody.

**Cause.** `IdFile` checked only a line's length and characters, and `1.23457E+18` and `ann|2026-01-01` are both printable.

**Fix.** It refuses a rounded number, a whole number printed as a float, an error value, a leading apostrophe and a bar, and names the line. Single quotes around an id are taken off, as double ones were.
No rule tells `auth0|123` from a row of two columns, so such an id is written `="auth0|123"`.

A second tester found that the first pattern missed negative numbers, and `1.23E18` as Java prints it.

**Tests.** Two in `IdFileTest`, which failed before the fix.

**Cost.** A list whose ids really have a bar must now mark them.
