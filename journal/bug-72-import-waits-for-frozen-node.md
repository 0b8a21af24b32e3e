# An import waited for a frozen node

**Found by** an independent tester, which was a model.

**How it showed.** An import whose node froze in mid-answer waited for ever. After a 503 it sent its file to the next URL unprobed, and waited a minute.

**Cause.** The client's time limit covers only an answer's head, and it probed only before its first call.

**Fix.** It probes before each attempt. While it waits for a head or reads a body, `Vigil` asks the same node for a small file each second, and gives up if that gets no answer in 5 s. This serves downloads and backups too.
A plain limit on silence was rejected, since planning a large file, or replacing a node, is silent for long. `bidding stop` also asks a node that refused again while another hangs.

**Test.** `FrozenNodeTest`.

**Cost.** One small request a second during a long call. An import whose answer had begun exits 1, and must be run again. Behind one balancer's URL the probe may reach another node, and then finds nothing wrong.
