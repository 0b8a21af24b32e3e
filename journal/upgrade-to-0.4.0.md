# Upgrading to 0.4.0, and a new user's first run

A second tester, which was a model and wrote none of the product, followed the changelog and the README. It found no bug in the product, and one gap in the steps.
The build was f9076ae7, which is e23659a7 with the new version, so later fixes were not part of these trials. The machine was crowded, with a load of 100 to 150 on 32 processors, so the times say nothing about speed.

## What the test in CI leaves out

`RollingRestartTest` rolls from 76440c80 under load, and audits the run. It has no profiles node, store or cap, and one shard. It restarts the nodes itself, so it does not use `deploy/roll.py`. Only one ledger node goes back, and it runs no `config check`, `config keygen`, backup or restore. Nothing in CI rolls from e23659a7.

## The rolls

The fleet had three ledger nodes with two shards, two brokers, two bidders and a profiles node on Redis, all in one region on loopback. Each node ran from a symbolic link, which was switched to the unpacked server archive. A small script stood in for systemd.
`exchange` sent 200 requests a second for 3,000 users to 1,000 capped campaigns. On e23659a7, half of those had fees, and a tenth of the wins were clicked.

The steps were `ledger members`, a backup, the new `config check`, and then `roll.py` three times: forward, `--backwards` to the old release, and forward again. The fleet of 76440c80 then had `ledger upgrade` and `config keygen`. The load ran through all of that.

| From | The three rolls, s | Bids | Late bids | Acknowledged wins | Audit |
|---|---|---|---|---|---|
| 76440c80 (0.3.0-beta.3) | 72, 60, 84 | 14,590 | 0 | 2,846, each charged once | Nothing violated or undecided |
| e23659a7 (0.4.0-beta.2) | 83, 119, 62 | 14,893 | 0 | 2,929, each charged once | The same, with all 199 conversions and 286 clicks listed |

No balancer stood before the bidders, so the requests for one that was restarting went unanswered: 9.4% and 4.1% of all were late or missing. The restarts were not named as faults, so the audit did not judge gaps in the bidding.
A user who had filled a cap before the roll got no bid after it, nor did one who had been erased, and an audience's member still did. The fleet of e23659a7 needed no step besides the roll.

A first run from 76440c80 rolled in the same way, but was never audited. Its script had been started in the background, where SIGINT is ignored, so the generator did not stop when told.

## On the upgraded fleet of 76440c80

| Trial | Result |
|---|---|
| Fees, a live audience and `ledger lead`, before `ledger upgrade` | Each was refused, with a message that names that command |
| 15% and $0.75 CPM on an old campaign, which won at $2 CPM | $0.00305 charged, of which $0.00105 was fees |
| `sync_url`, added to the running fleet | A sync set the cookie, the pixel added it, and a campaign bid for that id and for no stranger |
| A click and a conversion | Both counted |
| `ledger lead` | Accepted. With one region, no leader had to move |
| The backup from before, restored by 0.4.0 | All 252 wins that were listed just before it came back, at format 9. Caps, the audience and the erasure held, and new wins were charged |
| The same backup, then restored by 0.3.0-beta.3 | The same, at format 8, with the bidders' and the profiles node's folders, the store and `signing.fingerprints` as 0.4.0 had left them |

The gap was in that last step. The manual said only that the way back is the backup. The old release refuses a fleet file that has a new setting, here `sync_url`, and a restore by the new release moves to format 9. The runbook now says how to go back.

Not tried: several regions, systemd and its units, `steer.py`, `admin_https`, the stop and start from 0.4.0-beta.1, and going back with wins of format 9 still in a spool.

## Sample data

`lab/samples/make.py` ran on e23659a7. Its story now has three campaigns with fees, one of which changes, and three live audiences, one of which is deleted. Those get 13 additions, from calls and from a pixel after a cookie sync. It also has an erased member and `ledger lead`. The simulator's logs gained the seven scenarios with fees.
`ReleasedDataTest` passed its 36 cases, for twelve releases, and `ReleasedLogTest` its 373. No simulated scenario has additions, so only the first of those covers them.

## A new user's machine

Both runs were of 67033a47, on six crowded processors, with JDK 17 on the path and no `JAVA_HOME`. The launcher found JDK 25 by itself.

| `demo` from | Took | Result |
|---|---|---|
| A fresh clone, with an empty Maven repository | 3 min 21 s, with the build | No promise was violated |
| The release archive, unpacked outside any checkout, as `nobody` with no environment but `PATH` | 2 min 39 s | The same |

With so little processor time, 13% and 15% of the answers were late or missing, counting those of the bidder that the demo kills. No bid was late.
