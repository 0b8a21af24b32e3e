# Drains lost wins without privileges, and at the start

**Found by** an independent tester, which was a model.

**How it showed.** Under its systemd unit a draining bidder reset connections whose wins had arrived. One that got SIGTERM just after its port opened exited 143 with no drain.

**Cause.** Linux refuses `SO_ATTACH_FILTER` on TCP without `CAP_NET_ADMIN`, and the result was not checked, so connections joined the queue until the close. The shutdown hook was added after the port had opened.

**Fix.** If the filter is refused, the listener demands a time to live of 255, which needs no privilege. A neighbour that sends with 255 still gets through, so the filter stays first and the last loop is bounded. The hook is added before the node opens. A bidder finishes its start and drains, and the other roles exit 0 at once.

**Tests.** `ListeningSocketTest` and `StopAtStartTest`.

**Cost.** None.

## Before the fleet file is read

A later tester saw status 143 in a node's first 1 to 3 s on a busy machine. The hook came only after the arguments and the fleet file had been read. `EarlyStop` now covers that time from the first line of `main`, and `EarlyStopTest` stops each role while it reads its file.
A broker that was stopped after 0.1 to 0.8 s exited 143 before, and exits 0 now. After 0.02 s it still exits 143, since no code of ours runs yet. Ignoring the signal until then is no help, as the JVM then never handles it. The systemd units count 143 as success.

That first took `ledger --config F --name N backup FILE` for a node, so a backup that was stopped at once exited 0 with no file. A tester, which was a model, showed it with `ops_stopped_backup_exits_zero`. Now only a line of options and their values counts as a node, and `RunsNodeTest` has the cases.
