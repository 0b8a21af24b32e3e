# A mistyped fee was taken without a question

State: Fixed.

A fee of 75 for 0.75 spends a budget on fees, and a bid keeps the terms that it was made under. Imports and the console asked about a budget or a price that rises more than tenfold, and fees came later and were left out.

Both fees now go by the same rule, in `SteepRaises` and the console's form. A first fee is a rise from zero, and is asked about too, since that is when a unit is most easily mistaken. So a script that gives existing campaigns their first fees needs `--yes`. `FeesTest` failed first.

A new campaign is not asked about, as with its budget. The books check a budget's raise again as they commit it, and we did not add fees there, since that would change a replicated rule.
