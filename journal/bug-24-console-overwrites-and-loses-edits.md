# The console revived, overwrote and lost edits

**Found by** an independent tester, which was a model.

**How it showed, and why.**

1. Resume on an old page revived an archived campaign, as the status went with no condition.
2. One digit typed into an old budget overwrote another tab's cut. The page compared with the campaign that it had last read, while the field under the cursor showed an older one.
3. A save that failed after the user had moved on was reported to an element that had left the page.
4. A node that had refused was never asked again while another hung, so a pause waited 30 s and failed. The click then lay at the frozen node, which is [a bug of its own](bug-13-given-up-request-undoes-cut.md).

**Fix.** Pause and Resume name the version. A 412 now gives the current status, so the page can tell another status from any other edit without a read. A pause that met only another edit is sent again without a version, so that no stream of edits can keep it out.
A budget replaces the one that was written into the field. Outcomes follow the user to other pages, and the browser asks before it closes a tab that is saving. Nodes that refused are asked again in turn.

**Test.** `ConsoleTest`, in Chromium. Two of its tests expected the overwrite in 2 to be saved, and now expect the refusal.

**Cost.** A pause from a page that has missed an edit takes two more commits. Its second request has no condition, so an archive in the moment between the two would become a pause.
