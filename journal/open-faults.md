# Open faults that have no test

Readers and testers, which were models, listed these for 996f03a2 or while it was being fixed. Most come from reading, and nobody has tried to reproduce or fix them since. The [README](../README.md#known-issues) has the faults that a test shows, and [unreleased-features](unreleased-features.md#faults-that-it-saw-and-did-not-fix) has a few more.

## Wins and money

- A spool's bad sector loses the wins on it, and a file that is set aside claims no money meanwhile.
- Timely wins can be written off if two links in turn are silent for nearly 10 s each, or while a restarted bidder is still reading a very large spool.
- A win is lost with its bidder's disk, or when a drain gives up after 25 s with neither disk nor ledger taking it.
- A win after its day is final is written off even if that day left money.
- A bidder that has not heard the ledger since its start charges a doubted price at its bid.
- Feedback in a shed request is dropped.
- Digits that a script appends to a billing URL become part of the price.
- A `price_macro` whose prices can't be read is accepted.
- The blocks of a win log don't name their ledger or shard, so a foreign file would be believed.
- A restore that loses a move east can bill two budgets on one real day.
- After an outage over midnight, a leader with a slow clock can apply an edit to yesterday. Clocks that are up to 15 minutes ahead after every machine has booted open a day early.
- A leader that has read a snapshot may pace a campaign wrongly after a bidder's death.
- Refused notices can be miscounted after 32,768 others.

## Cuts and writes

- Slow replicas can delay a price cut or a new block past 2 s.
- A write with no fence that was refused twice can undo a later cut.
- At format 6, a refused write can still be made, and a win that is too old to judge blocks its spool.
- The `/v1/ledger` calls take an idempotency key and do not remember it. After `replace A B` and `add A`, a repeat of the first removes A again.
- An import of over 64 KiB goes to one node, and waits 5 s if that freezes.

## Users

- A store's lost keys are found by sampling, so the deletion of a few chosen profiles goes unseen.
- The profiles nodes' file of erasures has no checksum, and later erasures survive a restore only on those disks.
- An erasure leaves an audience's version as it was, so an older conditional upload can list the user again.
- A first or widened cap misses older wins, and wins from before a joining count under the order only after a rebuild.
- A list that is being replaced outlasts its `ttl` until its successor has loaded.
- A bidder dates its wins ahead for 30 s after its clock leaps, and a list from a false date passes that date to erasures.
- A user with two `eids` from one source escapes a cap when their order changes.
- A second fleet on the same store stops the first one's blocked audiences, and both stay ready.
- A large store takes hours to rebuild, and two profiles nodes in one region restart each other's work.

## Bids

- An ad keeps its `crid` and approvals when its `mimes`, `bitrate`, `linear` or `secure` change.
- Nothing judges a banner's images against `mimes`, a pod's media URLs, or a blocked app on an unknown store's page.
- A price of over a million units, as $45 is in dong, gets no bid and no stated reason.
- The hours `09:00-05:00` are read as a time with an offset.

## Crashes, stalls and access

- A command that throws stays half applied, and its shard stops bidding.
- A request thread that dies of an `Error` is not replaced.
- Disks that sync in over 1.3 s elect nobody, and a spinning leader stays for up to 10 s.
- A region that lacks a bulk edit stops bidding in an election of over 1.5 s.
- A replica waits ten minutes for a peer whose disk hangs, and a download for ever on a stalled node.
- Six-hour windows with reported losses take about 3.6 GB of the ledger's heap at full load.
- A flood of TLS handshakes can delay permits, cuts and honest connections.
- One leaked notice URL exempts a connection from the limits on strangers.
- An expired certificate may resume a session on the Raft port.

## The console

These were seen in Chromium.

| Kind | Faults |
|---|---|
| It saves something else | Settings overwrites a budget that another tab changed. A new zone moves the end time. Systems, regions and cities between commas match nothing. Its advice for the bid `2.125` leads to $2,125. A long decimal in another ad's `ext` is rounded |
| It misreports a save | "Saved." stays beside unsaved edits. A double click says that nothing changed. An empty seat is called saved. An unconfirmed pause vanishes from the list |
| It is silent about a consequence | An edit resets approvals. A cap with no profiles node stops an order. An advertiser's record matches no campaign. An import's preview omits new campaigns' values and late rows. No stop or start is recorded |
| It gives the wrong reason | A stale tab, a taken id, a bad id, hours or label, an expired audience, and an overtaken import |
| It shows the wrong state | Ended and paused campaigns, a spent or ended order, money beyond an order's budget, and a region with no profiles node |
