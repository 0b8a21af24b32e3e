# Slow name servers made the balancer drop a region, or keep a stopped bidder

**Found by** an independent tester, a model.

**How it showed.** With the first of two name servers down, a restart of `steer.py` replaced working rules with `drop`, and 16 of 24 new connections timed out. With both silent and forty far bidders down, a bidder that had been told to stop stayed in the rules for 16 s, and a third of the new connections got no answer.

**Cause.** Each check looked its name up, and gave up after 1.5 s. So an answer that took the resolver's usual 5 s was never used. The abandoned look-ups went on in asyncio's pool of threads, in which `nft` ran too.

**Fix.** Each bidder's name has one look-up at a time, on a thread of its own, and its answer is used however late it comes. Only the first check waits for it. `nft` runs as a subprocess of the event loop. The last run's rules stay until the near bidders have been asked and there is somewhere to send to. Far bidders are waited for only if no near one can take everything, since a lost region's names are the likeliest to be slow. A failed look-up is logged once.

**Tests.** `wire_balancer_restart_drops_everything.py` now has all 92 connections answered, and in `wire_balancer_waits_for_names.py` the bidder leaves after 0.3 s.

**Cost.** One idle thread for each bidder. After a restart the old rules stand for as long as the first look-ups take, which is up to 20 s with two silent servers, and for longer if no name resolves.
