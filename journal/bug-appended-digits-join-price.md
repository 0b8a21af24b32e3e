# Digits that a script appended to a billing URL became part of the price

**Found by** a reader of the journal, a model. [Stated prices](stated-prices.md#the-url) had called it beyond a fix.

**How it showed.** A price of 0.5 with a cache-buster after it was charged as 0.512345678. The same digits would join a multiplier, or turn a loss reason of 0, which means a win, into a loss.

**Cause.** Each notice URL ended in a macro.

**Fix.** They end in `;end`. Both this build and 0.3.0-beta.2 end a value at a semicolon and pass over what follows, so no reader changed, and a mixed fleet reads both kinds. A bare semicolon would do too, but looks like something to trim.

**Test.** `NoticeUrlsTest.digitsThatAreAppendedToAUrlChangeNothing`.

**Cost.** Four bytes for each URL.
