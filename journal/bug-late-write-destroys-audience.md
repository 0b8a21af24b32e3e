# A late or conditional write destroys a confirmed audience

**Found by** independent testers, which were models, with `admin_late_audience_import`, `users_late_import_replaces_newer_list`, `admin_late_delete_drops_audience`, `admin_audience_ignores_conditions` and `users_audience_conditions_ignored`.

**How it showed.** An import or a `DELETE` that was given up at a frozen node replaced or removed a newer block list when the node woke. `If-Match`, `If-None-Match`, keys and fences were passed over.

**Cause.** Each route had to remember the three conditions by itself, and the router let any route ignore their headers.

**Fix.** A route declares the conditions that it honours, and the router answers 400 to any other. A route with no fence is not run for a sender who has gone.
From format 8, the commands that set or remove an audience or erase a user carry `Conditions`, which `UserEdits` judges in the books. An audience's version is its list's serial, which a restore lifts past those of the lost books.
The books also keep the marks of removed audiences, so a late upload does not bring one back. One mark for all removals would have been smaller, but would refuse an import because some other audience went.

**Test.** `WriteConditionsTest` has a row for every route that writes, and fails if one has none. Each row meets a wrong version, an old fence, a keyed repeat, a frozen node and a lost majority. Before the fix it also showed these:

| Route | Fault |
|---|---|
| `DELETE` of a campaign | It passed over a fence |
| `DELETE` of a model | Its keyed repeat got 404, and it had no quick test for a majority |
| `DELETE` of a user | A late or repeated one took the user out of a newer list |
| The stop switch | It passed over `If-Match` |

`UsersTest` covers versions through deletions and restores, pages, and format 7.

**Wrong guess.** The test of the frozen node first failed for nearly every route. It had set the value before the request was sent, which a write may override. The value must be set again while the node stands still.

**Cost.** Format 8. The first version also refused a key with the calls under `/v1/ledger/`. That broke the last release's commands, which send one with everything. Those calls now take a key and don't remember it, so a repeated `remove` still undoes an `add` that came between.
At format 7 the books can't judge a fence on an audience. The node then checks the version itself, and writes only while its sender waits.

**Left open.** An erasure does not change an audience's version, so an upload with the version from before it lists the user again, as any later upload may.
