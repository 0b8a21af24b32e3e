# A cut that is sent to a frozen node

## What holds today

The console and `bidding stop` send an edit to the next ledger node after 0.5 s of silence, under the same key, and take the first answer. Every other command first finds a node that answers a read,
and sends its call only there. All of them say within 3 s that an edit is not confirmed, and go on waiting.

## The problem

A frozen node accepts a connection and reads nothing. `campaigns import` waited a minute for it, and a cut took hold when the node woke, after 11 s in one run.
A console that was opened at an address outside the fleet file, such as `localhost` for `127.0.0.1`, knew no other node and showed "Saving…" for 30 s.

## Options for a bulk edit

| Option | Outcome |
|---|---|
| Send the file to the next node too | The frozen node would apply it when it woke, over any later edit. A slow check of a large file would also start the same work on every node |
| Give each batch a key made from the call's | Two nodes plan against different states, so their batches differ. A key would then either miss the repeat or skip rows that were never stored |
| A key for each row | The books then remembered 100,000 keys, and a file has up to 500,000 rows |
| **Find a node that is awake, with a harmless read** | Chosen. It costs one round trip, and the frozen node never gets the file |

A node that freezes in the middle of an import still finishes it when it wakes. The command says that nothing is confirmed, and rows that carry a `version` can't undo a later edit.

We thought of failing at 3 s. But an election can take 4 s, and bidding has already stopped under the edit's fence, so the user would be told to repeat what is about to succeed.

## The console at an unlisted address

Other nodes refused its calls, because they allowed only the fleet's own origins. That rule kept a stranger's page from reading the list of nodes. The API takes no cookies, so they now
allow any origin that shows a valid token, which keeps the same secret. From an unlisted address the console sends its token only to HTTPS and loopback addresses.
