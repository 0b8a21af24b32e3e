# Keeping only the money that waiting wins could claim

## The problem

[Watermarks](win-overload.md#watermarks) made every period of a shard wait for its slowest bidder. An outside check starved a bidder that had a 130 MB
spool. A dead bidder's money, of another campaign, stayed held past 65 s, where its 10 s window allows 50. Our own test had asserted the same thing
as correct: two dollars held for a backlog of one.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A watermark and the set of campaigns that it applies to | Small, but one waiting win would hold all the lost bids of a campaign that matches 30% of traffic |
| Exact amounts, sent as acknowledged changes like reports | Needs a coarse fallback until the last page has arrived, and again after each change of broker |
| Amounts in renewals, merged by the broker | The ledger can't tell whose money it keeps. A bidder back from a partition forwards wins whose money has lapsed, they take what was kept for another's, and that timely win is written off |
| Make a late win wait while its account has claims | Two spools, each with a late win ahead of a timely one in the same account, wait for each other for ever |
| **Each bidder process sends its own bounded claims, and each win names the process that took it** | Chosen |

## How the details came out

- **Bounded.** A message lists the 1,000 largest accounts. The rest are a bitmap of campaigns and one amount, the largest left out. A backlog of 240,000
  wins over 40,000 campaigns takes under 20 kB. A campaign with no waiting win is never held, and one in the bitmap by no more than the thousandth claim.
- **No periods in the message.** A bidder leaves out the wins whose period can't close while the message stands. With a 300 s window an election sends none at all.
- **Which win may draw on kept money** is not the bidder's to say, as its idea of the time may be stale. For each closing, the ledger notes the stamp of the claims that
  stood. A win is covered if it was taken under an older stamp. Our first two ideas, a "timely" mark and a single "claiming since" period, each let an unclaimed win through
  when we worked out a bidder that is cut off for 20 s.
- **Repeats count once**, or a spool full of replays of one win would hold its whole account.
- **A retry can overtake its own win.** The exchange repeats a 503 at another bidder after the window, and that copy reaches the ledger first. The ledger can't tell that it is claimed.
  It is charged from free money, or else written off, and then the spooled copy charges it with a correction. Watermarks had no such case.
- **Claims stand for 30 s**, where a watermark stood for 10. They now cost only their own money, and a restarted bidder needs the time to read its spool. It withdraws
  the old process's claims only once it has read all of it.
- **A withdrawal gets no answer**, so it is said many times. The first version said it once. We suspected that when a simulator seed with 39% loss held money 32 s after a lease expired,
  but that seed failed just the same afterwards: the check did not yet allow for wins that were really waiting.
- **Kept money is checked every 5 s of ledger time.** At first only a closing did that. But once the window has grown, no period closes for as long as it grew by,
  so money stayed held after its claims had ended. Three fresh simulator seeds at `086ad56` showed it, such as 12060063981252. Such a check is not noted as a closing,
  or it would cover wins taken since the last real one.
- The ten seconds of patience with an unreadable spool are gone. They protected other campaigns' money, which a spool no longer touches.

The ledger keeps the watermark rule for log entries of format 2, which must replay as they did.

## On real processes

Four regions with a 10 s window. One bidder restarted on a 130 MB spool of one campaign's replayed win, and then ran for 12 ms in every 512. Another bidder was killed
after a bid for a second campaign, which was paused. One run each.

| Build | The second campaign's money |
|---|---|
| `f5b803d` | Still held after 70 s |
| `9ca3548` | Free after 27 s, while all of the spool was still waiting |

## Periods that close together

Seed 233379881002783, one in 200,000, shortened the window from 300 s to 187 s and later raised it to 322 s, over a backlog of wins.
Periods close in order, so those under the short window waited behind the old one, and then 115 s of them closed in one step. The bidder
had worked out which wins were nearly due from the present window and the first open period, so it had claimed none of them.

Claiming every overdue win would send claims for any backlog of a second, under the default window too. Closing periods more slowly would
hold money for longer, and would still fail a bidder that restarts. So the ledger now says, with each permit, which periods will close
within a claim's life. Under a steady window that changes nothing.

## Claims that were lost

Seed 173263647454688 wrote off a timely win while 57% of messages were lost. Renewals, at ten a second, got through, so the bidder counted as connected.
All 13 of its claims were lost. There were three causes:

- Claims went twice a second and had to cross both links at once, where a renewal crosses one.
- They went to the broker of the newest lease, which need not be the one that works.
- Claims cover only wins of an older stamp, so the bidder first had to hear a new one. That is one more silence to wait out.

| Option | Outcome |
|---|---|
| A field of the renewal, acknowledged by its reply | Not built. A region's claims are megabytes, and permits would wait behind them. An older broker would drop the field |
| An answer from the ledger | Not built. It needs a new format, and only says when to stop repeating. Claims are made anew twice a second anyway |
| **Bidder and broker each repeat the newest, and the bidder moves its own stamp on by a millisecond** | Chosen. No format changes, and the leader logs no repeat of what the books have |

The simulator's check now takes 10 s as connected, as the docs do. It had taken 6.5 s.

The repeating brought a fault of its own, which a failover run on real processes found: money stayed held for 53 s of the 50 allowed. After the heal a bidder moved to another
broker, and withdrew its claims there. The broker that it had left went on repeating the old ones. The books forget a taker that withdraws, so they took those for new, and kept
them for 30 s. The leader now remembers withdrawals, and a bidder repeats one for 20 s in case the leader changes. Random seeds had missed it: their few wins are all named, so stale
claims came to nothing. `OverdueWinsTest` now has the case, with 2,000 wins.

## Claims for wins on record

A win that got 503, and was then saved through another bidder, stayed claimed until the first copy's turn came. That kept as much of other bids' money.
We blamed it for the promise check's `spools` failures, wrongly: those were a [livelock](wins-past-the-horizon.md#a-livelock). It was against the ruling
all the same, and the simulator excused it.

The bidder can't know, and a sum tells the ledger nothing. So claims name their bids, up to 1,000, and the leader subtracts those that are settled before
it logs them. Subtracting in the books would have put the names in every log and snapshot. A win that was written off as late stays claimed, since its
timely copy can still charge it.

## Claims for campaigns that don't exist

100 claims whose bitmaps named 4 M campaigns held the books for 21.6 s, as each closing summed every bit. The books now look up only the campaigns that
have money to keep, and the leader cuts a bitmap to the campaigns that exist. Made-up exchange names were the same kind of fault: 20 batches added 78 MB to
the snapshot. Refusing names that are not in the ledger's fleet file would lose the wins of an exchange that was just added or removed. So a name has at
most 100 characters, and a day's figures have at most 100 names, with the rest under `(other)`.

## Left open

- Claims had 14 s to cross two links, which [has since been mended](bug-silent-links-write-off-timely-win.md).
- With over 1,000 wins nearly due at one bidder, or past the horizon, a win on record is still claimed until its turn comes.
- Past 200,000 waiting wins a bidder sums the rest by account only, and claims that sum until the last of them has committed.
- A bidder that is cut off or down for over 30 s loses its claims, and its wins are then late.
