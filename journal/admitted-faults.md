# What became of the faults that 996f03a2 admitted

Readers, which were models, went through 996f03a2. They numbered the faults that only its journal admitted (J), the places where its manual promised less or disagreed (D), and the tests that had been made easier (T). [Open-faults](open-faults.md) and the README describe those that are open.

| Rows | State | Evidence, or what is left |
|---|---|---|
| J1 | Fixed | A lower price or changed offer is prompt or refused. So is [a lagging replica's cut](bug-lagging-replica-takes-cut-for-raise.md), but no test covers its node's choice of command |
| J2, D6 | Open | `GivenUpEditsTest`. [Two fixes](bug-twice-refused-write-undoes-cut.md) let a stream of edits keep a write out, and were undone |
| J3, D29 | Fixed | Erasures survive a restore, in two checksummed files at each profiles node |
| J4 | Fixed for spool files | [bug-32](bug-32-bad-sector-in-spool.md#a-sector-that-never-returns). A `*.recent` page has no copy (`NoticeCommitterTest`) |
| J5 | Fixed | [bug-silent-links-write-off-timely-win](bug-silent-links-write-off-timely-win.md) |
| J6 | Fixed | [bug-unread-wins-claim-nothing](bug-unread-wins-claim-nothing.md). Pages and older builds' files have no sums |
| J7 | Partly fixed | No session resumes. An open connection outlives its certificate |
| J8, J29, D10 | Open | `ConnectionLimitTest` describes the crowd. Floods of handshakes have no test |
| J9 | Partly fixed | Tokens protect at most three quarters of the connections |
| J10 | Fixed | The bidder exits |
| J11 | Fixed | A snapshot no longer doubles the heap |
| J12 | Open, no test | Not attempted |
| J13 | Fixed | From format 8, but for two restores of one backup |
| J14 | Partly fixed | A flood holds back its own connections. The README has the rest |
| J15 | Fixed | [bug-restore-loses-zone-move](bug-restore-loses-zone-move.md) |
| J16 | Partly fixed | Edits wait for the date. Bids can be dated yesterday for a round trip, or [for 3 s](bug-new-leader-bids-on-ended-date.md) |
| J17 | Fixed | [A race with the indexer](bug-resumed-campaign-bids-old-price.md) |
| J18 | Open | Only at format 6. `OrderedEditsTest` shows the refused write. The late resume has no test |
| J19 | Open | `LastingWinsTest`. Only at format 6 |
| J20 | Open | `AbsurdEntryTest` |
| J21, D8, D9, D31 | Open, no test of their own | Not attempted. `docs/limits.md` still has these limits |
| J22 | Open | `LeaderProgressTest` |
| J23, T4 | Open | `QuorumTest`. A cut that slow replicas can't make hold in 2 s is still required to be refused |
| J24, D5 | Open | `PacingTest` |
| J25 | Fixed | Notice URLs end in `;end` |
| J26 | Fixed | Those fields make a new ad |
| J27 | Fixed where possible | [A script's images and an unknown store's page can't be judged](bug-media-urls-and-images-not-judged.md) |
| J28 | Open | `RefusedNoticesTest` |
| J30 | Open, no test | Not attempted |
| J31 | Fixed | Downloads have time limits. No test failed first |
| J32 | Partly fixed | A second node is unready. The rebuild is as slow as it was |
| J33 | Fixed | A restore brings back no old pin |
| J34 | Open | `PacingTest` shows the deaths. [Midnight's case](tests-read-again.md#open-faults-that-now-have-a-test) was reproduced, and has no test |
| J35 | Fixed | Such a time needs a `T` |
| D1, D2, T1, T5 | Open | `ledger_raft_ports_just_cut` and `QuorumTest`. The scripts still time a refusal from the loss of the majority |
| D3 | Open | `record_timely_win_written_off` |
| D4 | Open | `money_some_notices_stop` |
| D7, T3 | Open | `record_stalls_delay_money` and `LedgerClockTest`. [The fixes that we found risk write-offs](bug-stalls-delay-money.md) |
| D11 | Open | `lab/measure/overload` measures it |
| D13, D14, D17 | Fixed | A group's late win waits for its other shards, and a single joining holds from its arrival |
| D12 | Open | A win is lost with its bidder's whole disk, which has no test |
| D15 | Open | `LastingWinsTest` |
| D16 | Fixed | A deep discount is charged as stated, and a foreign win is rounded once |
| D18 | Open | `WrongClockTest` |
| D19 | Partly fixed | More `impressions` miss no win. [A longer `per` or a joining](bug-widened-cap-misses-wins.md) still does |
| D20 | Impossible | [No copy is left](bug-erasure-file-has-no-checksum.md) once the ledger's and every profiles node's disks are lost |
| D21 | Partly fixed | Shed feedback counts. A loss that the ledger can't take has no test |
| D22 | Open, no test | A script's requests can't be read from its markup |
| D23 | Open, no test | Not attempted |
| D24 | No bug | Both guards are safe defaults |
| D25 to D27 | No bug | They are features, but for the slash, which is fixed |
| D28 | Fixed | An unreadable `price_macro` is refused |
| D30, D33, D35, D36, D37, D38, D39 | Fixed | The pages agree |
| D32, D34 | Open | The pages state promises that the README's known issues break |
| T2, T7 | Restored | Groups run in the mixed seeds. A final day may count only [its own unrecorded wins](tests-read-again.md#made-stricter) beyond its members' figures |
| T6 | Fixed | [A restore waits for long windows](bug-restore-forgets-long-windows.md) |
| T8 | Fixed | Those seeds must now pass |
| T9 | Restored | `money_late_leap_bills_two_budgets` passes unchanged |
| T10 to T13 | No bug | Their reader found the reasons sound or plausible |
