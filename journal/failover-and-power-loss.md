# The failover, and a loss of power, at full size

## The questions

1. Does `lab/fleet/failover.json` pass its audit at 1.2 M requests a second, unchanged? It [failed twice](failover-repeated.md), last on a fall of an eighth in one region. Since then shedding is one rule, requests are cheaper, and closing a lease costs little. One machine can't make that load beside its servers.
2. Under the same load, do all five ledger machines and one region's bidders lose power, and come back with every acknowledged win? [Our own check](power-loss.md) copies files at each sync, and never covered spools or a real kernel's page cache.

The first needs the plan's 27 machines, with 180 vCPUs. For the second, `power-loss.json` gives that region three more machines for bidders and six for generators, since a generator that lost power would lose its record, and one machine's network carries only about 55,000 requests a second.
Each is run once. No host is chosen or dropped beforehand.

The second plan was rehearsed on one machine with kills, which found that the rehearsal killed its own packet capture.
