# The console lost or hid what a user saved

**Found by** a model that worked the console in Chromium as an operator would.

| What happened | Cause | Fix |
|---|---|---|
| A colleague raised two budgets after an import's preview, and the import cut both back, though the preview had never listed one of them | It sent only a fence, which refuses only what loosens | `refuse_overtaken=true`, which refuses any row whose fields were set since the fence |
| Amounts, errors and the changed end of a long list were cut off | `max-width` and an ellipsis on every cell | Long cells wrap, short ones never break, and a long value shows only its changed part, marked |
| Edits were lost if the user left during a save that was then refused. One who returned during a slow save saw the old value under "Saved." | A page was thrown away as it was left | A page that is left during a save is kept, and shown again while it has anything unsaved |
| A double click removed two rows | The next row slid under the pointer | A second click at that spot within 0.5 s is ignored |
| The list called a spent order active | It had not read the spend | It reads that of each active group with a budget |
| A budget that was typed on a campaign's page was dropped without a question | Only the settings form asked | That page asks too |

## The import's options

| Option | Why not |
|---|---|
| The browser runs the dry run again at the click, and compares | An edit between that and the commit is still overwritten, and a large file takes seconds to commit |
| The browser adds each row's `version` | It would have to parse and rewrite every kind of CSV that the server reads. It also refuses rows for edits of fields that they don't name |
| **The server judges the rows against the fence, and pins their fields until the commit** | Chosen. The marks and the pins were there already, so no stored byte changes |

A cut in such an import can be refused, as one with a stale version can. The page names the rows, and offers to check the file again.

**Tests.** `ConsoleEditsTest`, in Chromium. The test of cut-off cells measures them on screen, since their text was always in the page. The list of orders costs up to 50 more reads every 5 s, which was not timed.

## Tried by another

A model that had not written the fix worked the console in Chromium, on a cluster with two shards, and looked at it at 1280x800 and at 390 pixels. A colleague's raise or resume refused the import, a refused form came back with its edits, and the list called a spent order spent. It found four faults, which are fixed.

| What happened | Cause | Fix |
|---|---|---|
| An import overwrote a name that a colleague had saved after the preview | Format 9 made names and labels parts without marks, while this fix was being written | A row that changes them is refused after any edit of its campaign. Marks for them would cost 16 bytes a campaign |
| On a phone the preview showed a new budget of 120.00 as "12" | The table scrolled sideways | Changes are stacked there, one value a line |
| Signing out dropped a kept form without a question | It asked only about the page on screen | It asks about all |
| From reading: "Not saved" stayed on top after the kept form was saved | A page had never come back before | A page's new outcome removes its notice |

Also from reading, the import's check passed a row whose campaign had any edit between its plan and the check. It now reads the marks regardless. No test makes that race.
Other tables still scroll sideways on a phone. The double click was not tried again, nor were HTTPS and other browsers.
