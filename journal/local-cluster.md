# The local cluster

## The problem

The demo, the benchmark and every fault test need four regions on one machine, with 70-150 ms between them, silent partitions, no root, and several clusters at once.

## Delay and partitions

`netem` and packet filters need root, and a delay inside the nodes would put test code in the product and miss Raft's own connections. So traffic between regions goes through one
relay process, with a port for each source region and target. The only trace of it in the product is the fleet file's `routes`, which a real fleet can use for tunnels.

A cut holds bytes, and the end of the stream, until it heals. Discarding bytes would corrupt a stream in a way that TCP never does, and closing the connection would tell the nodes
about a cut that should be silent. One difference from a real network remains: the relay accepts a connection during a cut. It does not pass on one that the client has given up, or a long
cut would end with a burst of stale TLS handshakes.

## Ports

Ports come in blocks from below the kernel's range for outgoing connections. A port that the kernel picks lies inside that range, where any outgoing connection can take it while a
killed node is down. Two clusters founded in the same few seconds can still draw the same block, about one time in 280; the second then fails to start and says which port was taken.

## Knowing that a node runs

A pid is not enough: it may have been reused, and in a container with no reaper a killed node stays a zombie that Java reports as alive. So the process's command line must match too. Java reads
only the first 4 KB of it, which is why the launcher passes the class path in the environment.

## Memory and start-up

With default heaps, 13 nodes holding 40,000 campaigns took 9.6 GB on a 32-core machine. Held to two cores, with small young generations, a soft limit on the bidders' heaps and no optimising compiler, they took 5.4 GB.

Start-up is mostly class loading, so a class-data archive looked like an easy gain. It was tried and left out (one run each, on a busy machine):

| CPU seconds to start | Without | With an archive |
|---|---|---|
| Broker | 2.3 | 1.5 |
| Ledger node | 3.9 | 2.6 |

That is about 13 CPU-seconds a cluster, but making the archive took 16, needs a training run, and works only from jars. A fresh clone would gain nothing, and the tests, which run from class folders, could not use it as it is.
