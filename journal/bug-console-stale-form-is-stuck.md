# A stale form could never be saved

**Found by** an independent tester, which was a model, in Chromium on 996f03a2.

**How it showed.** One tab changed the name, and an older one added a country. It got "it would loosen what was set after its sender last read" on every try, and a reload lost the typing.

**Cause.** The form kept the fence of its only read, and passed on the API's words.

**Fix.** After a 412 the form reads the object and its changes, says who changed what, and shows the user's edits on top of the new state. It sends nothing until the next Save, which asks first if both changed one field.

**Tests.** `ConsoleFormsTest.anOlderTabIsToldWhoChangedWhatAndKeepsBothEdits`, which failed first.

**Cost.** Two reads after a refusal.
