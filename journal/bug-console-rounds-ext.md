# Editing one ad rounded a number in another

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** `0.1234567890123456789` in an approval's `ext` became `0.12345678901234568`. The test found that `1e-400` became 0.

**Cause.** A patch replaces the whole list of creatives, so all go through the browser's doubles. Only long whole numbers were kept as text.

**Fix.** Every number that a double would write back otherwise keeps its text. The fleet's traffic, the only answer whose fractions are computed with, is read as plain JSON.

**Tests.** `ConsoleFormsTest.anEditOfOneAdLeavesAnothersNumbers`, which failed first.

**Cost.** None.
