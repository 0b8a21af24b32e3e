# Running under other supervisors

## The problem

The nodes assumed the shipped systemd units. I went through a node's life as Kubernetes gives it, and wrote that down as `ops_containers`, which runs the manifests' own arguments, probes and fleet file in namespaces.

| What a platform does | Before | How I knew | Now |
|---|---|---|---|
| Names a pod by its host name | "--name NAME is required" | The script | The host's name is the default |
| Gives a read-only or `noexec` `/tmp` | A bidder exited. Raft would fall back to NIO and the JDK's TLS in silence | The first is a known script, the second by reading | The build unpacks the libraries into `lib/native` |
| Gives a tiny `/tmp` | An HTTP/1.0 download failed | Reading | It goes on in chunks |
| Mounts a volume that is root's, with mode 777 | Refused, if it was the data folder itself | Reading | Its entries are closed instead |
| Publishes names late, and moves them | The JVM kept a miss for 10 s, and an address for 30 | Reading | 1 s each |
| The same | 1,102 stack traces from gRPC in one run | The script's logs | None. The prober's one line stays |
| Asks for a reload with SIGHUP | The node drained and exited 0, which supervisord does not restart by default | Reading | It goes on |
| Closes a standard stream | Its number would go to another file | Reading | `/dev/null` |
| Gives options in a YAML block | All but the first line were dropped | Reading | All are taken |
| Makes it process 1 | The launcher's shell had no handler, so Linux dropped a SIGTERM | Reading | It exits 143 |

What held unchanged: a user with no passwd entry, secrets behind swapped links, `lost+found`, injected variables, 1,024 files, probes by `HEAD` and by connections that are reset, and SIGINT. A pod at a new address was ready within 9 s of its name resolving, on three busy processors.

## Options

| Question | Options | Choice |
|---|---|---|
| Native libraries | Unpack into the data folder, which may forbid execution too. Load from a memory file, which needs our own loader for three libraries. Unpack at build time | The last. It costs 12 MB. A run from a bare class path still uses the temporary folder |
| SIGHUP | A handler needs `sun.misc.Signal`, and starts late | The launcher ignores it, which the JVM respects. So a node also outlives its terminal |
| `ledger init` | An init container is the usual way, but would let five wiped disks pass for a new ledger | A StatefulSet of the same name that is applied once and deleted, which leaves its claims |
| A bidder's one readiness probe | `/readyz` or `/readyz/bids` would empty the service when a region is cut off, and lose the wins on their way | `/readyz/notices`, with `minReadySeconds` |
| `/healthz` while loading | Opening the port early would make admin clients wait for a node that can't answer | A start-up probe |

## What is left

- As process 1, a SIGTERM at 20, 25, 30 and 40 ms was lost, between the `exec` and the JVM's handlers, and so was one at 5 ms. Those at 10, 15 and from 50 ms on ended it. Closing that needs a parent process, and the cost is only a kill at the end of the grace period.
- A data folder that others can write to, and that the node can't change, used to be refused. Others can still rename its entries, so on a shared machine give the node a folder of its own.
- No image was built. The build stage's commands ran on a copy of just the files that it gets. Kubernetes 1.34's API server took the manifests, with no kubelet.
- Limits of memory and processors were given as JVM options, and not as real cgroups. The limit on files could not be raised above 20,000. By reading, nothing is sized by it.
