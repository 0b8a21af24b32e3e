# A seat with no value was called saved

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** A row with an exchange and no seat gave "Saved.", and nothing was stored.

**Cause.** An empty field is undefined, which JSON leaves out.

**Fix.** Such a row is refused, by its exchange's name.

**Tests.** `ConsoleFormsTest.aSeatWithNoValueIsRefused`, which failed first.

**Cost.** None.
