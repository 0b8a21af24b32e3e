# The mutant of the paced price was found only by chance

State: Fixed.

**Found by** CI. It is a fault of a test, and not of the product.

**How it showed.** In `RemovedRulesTest`, none of six seeds broke a promise without the paced price in a listing's bytes.

**Cause.** The simulated network encodes one message in eight, and the `PRICES` scenario reads the price off one bid. So the mutant showed only if that bidder's last listing had been encoded. Any change of the traffic drew those lots again.

**Wrong guess.** That the new rule for small flights' prices hid it.

**Fix.** That scenario encodes every message. Its seeds, limits and workload are the same.

**Test.** Each of the six seeds now finds the mutant. `MutantTest` also tells in a second whether each mutant's text still matches.

**Cost.** The scenario's runs take a little longer.
