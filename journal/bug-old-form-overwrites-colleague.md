# An old form overwrote a colleague's end, name or labels

**Found by** an independent tester, which was a model, in Chromium.

**How it showed.** One tab moved a campaign's end from March to June. An older tab changed only the time zone, which moves the end that the form shows. It said "Saved.", and the campaign ended in February.

**Cause.** The form sent a fence, and conditions for the three amounts. A fence lets a name, labels and an earlier end through.

**Fix.** A save of those fields, or one that archives or revives, names the version. After a 412 the console reads the object, and goes again with the new version if its own fields are still as it loaded them. Otherwise it shows who changed what.

A job that edits a campaign several times a second would keep such a save out. That may happen to a new name, but not to an end, so the third try of a save that renames nothing names no version. At first it had only the fence, which left [a gap](bug-last-try-overwrites-end.md).

**Not chosen.** Conditions such as `if_end_time` would be exact, but they are new parameters, which an older node refuses during a roll.

**Tests.** `ConsoleEditsTest`, in the browser. Its six conflicts all said "Saved." before the fix.

**Cost.** Two more calls for such a save, if another field has changed meanwhile.
