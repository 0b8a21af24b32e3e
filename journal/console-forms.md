# Forms in the console

## The problem

The console could pause a campaign and change its budget. It could not create one, show its targeting or ads, import a file or make a report. A campaign has about 70 fields, and gained 15 while these pages were written.

## How a form is made

| Option | Verdict |
|---|---|
| One box of JSON | Complete at once, and no use to a campaign manager. Only native assets and `ext` are left so |
| Forms drawn from `openapi.yaml` | Not built. It needs a YAML parser in the page, and the schema has no labels or order |
| A framework | Not built. The console has no build step and no dependency, and its policy allows only its own scripts |
| **A table of fields, over a dozen small editors** | Built. A new field is one line of `fields.js` |

An editor gives back the very object that it was given until the user touches it. So the patch is found by identity, and a member that the form does not know survives an edit of its neighbours.

## How it is saved

A `PUT` with the version would fail whenever a script had changed the price since the form was opened. A `PUT` without one would undo that script. The form sends a merge patch of what changed, under the fence of its read, so only a real conflict refuses it.
It reads once and never refreshes, which is the lesson of [bug 24](bug-24-console-overwrites-and-loses-edits.md).

A list is replaced whole, so an edit of one creative sends the others back. JavaScript would round a 19-digit id in an approval's `ext` on the way, so the page keeps such numbers' source text.

## The preview

A frame with `srcdoc` inherits the console's policy, which blocks every image and inline style of a real ad. Loosening that policy would weaken the page that holds the token. The preview is therefore a page of its own, whose policy is only `sandbox`, and which gets its markup by message.

## Imports

The console sends each edit to every node after 0.15 s, under one key. The ledger honours a key only for files of up to 64 KiB, so a larger one would have been applied five times. It goes to one node, once.
