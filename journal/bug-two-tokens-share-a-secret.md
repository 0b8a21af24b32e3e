# Two admin tokens with one secret had the rights of the first

State: Fixed.

**Found by** a tester, a model, as a lead from reading.

**How it showed.** The fleet file refused two tokens that name one file, but took two files with the same text. `Router.tokenOf` picks the first that matches. So a copied file gave a limited token's holder another token's rights, and the record of changes the wrong name.

**Fix.** `FleetReader` refuses such a file, naming both tokens and not the secret. A machine that can't read the tokens is not affected. A running node keeps its last good file.

**Test.** `FleetConfigTest.twoAdminTokensCannotShareASecret`, which failed first.

**Cost.** A fleet with such a pair must replace one secret before the upgrade. `config check` says so.
