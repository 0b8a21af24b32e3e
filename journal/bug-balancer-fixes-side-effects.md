# Five bugs that the fixes of 28 and 42 caused

**Found by** an independent tester, which was a model. We kept HAProxy's relay, as the two worst could be fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `maxconn 200`, 200 wins hung HAProxy for about 110 s, and 101 were lost | Each held a slot while it waited for a second, to the relay's inner socket | No new connection is relayed while over a third of the slots are taken | `HaproxyLimitsTest.aFullOnePassesWinsOn` |
| After a soft stop, 0 of 20 first wins on open connections arrived | The stop closes the inner sockets too | A stopping HAProxy relays no new connection, and `grace 1s` lets those under way arrive | `HaproxyLimitsTest.aStoppingOnePassesWinsOn` |
| nginx gave only no-bids to a client that ends each body with a CRLF | Those two bytes counted as a pipeline, so the date never moved | It counts the bytes in nginx's buffer and in the kernel, and overlooks two | `BalancerClocksTest.aBlankLineAfterABodyIsNoPipeline` |
| 78 of 1,283 relayed bids of 113 KB were late in 40 pauses | Lua searched and copied the body after it had checked the deadline | It skips bodies, and checks last. **Only reduced:** 3 to 12 of about 4,500, against 0 to 6 unrelayed | `wire_haproxy_relay_large_late_bids` |
| Each reload leaked a descriptor a thread | The master opened `/proc/uptime`, and a reload is an exec | Workers open it | `wire_haproxy_reload_leaks_files` |

The three tests failed with the files as they were. CI does not run the two scripts.

**The same mistake elsewhere.** The later groups for notices, and the last no-bid, were also reached only over inner sockets. The frontend now picks the first group that has a bidder, and another region's bidder is again a direct backup.
`nbsrv` can't tell one bidder from one backup, so backups have a huge `maxconn`, which `be_conn_free` shows.

**Rejected.** A `maxconn` on the public port can't be a share of a global one that comes from the limit on open files. Skipping bodies alone left 9 to 16 late bids.

## A test that failed now and then was right

`BalancerClocksTest.timeInTheAcceptQueueCounts` failed once on a busy machine. The first guess was that HAProxy had been paused before its clock ran. With 32 threads on two processors, such starts were dated well, but 9 of 10 later pauses were missed whole.
Each thread's `awake` was built on `core.now()`, which leaves out a pause of the process, and the first thread to wake had already moved `proc.awake` on. Threads now also measure their lag by `/proc/uptime`, and 0 of 20 pauses were missed. That test shows this bug only by chance.

## Cost

- A crowded or stopping HAProxy has bug 28 on its new connections. A soft stop or reload takes a second longer.
- One more read of `/proc/uptime` for each request and each tick, which was not measured. A chroot needs `/proc`, or HAProxy raises an alert and misses some pauses.
- nginx's file now relies on the layout of a build with the HTTP cache, which is the default.

## Left open, from reading

- A notice that is under way when the last bidder that can commit dies still needs an inner socket. A full HAProxy makes it wait for a slot, and a stopping one loses it.
- After a blank line, nginx dates the next request from the last answer, as it did before. So a long idle spell costs that one bid.
