# No port may take a node's last file

## What holds today

Every port of a ledger node or broker, and a bidder's status port, counts its connections in a `ConnectionLimit`. The limit is a share
of the process's limit on files, which is read again for each connection. At the limit, the oldest connection that has shown no key is
closed. The admin API and the status pages run on Netty's HTTP codec. A dial that fails is repeated, whatever it failed at.

## The problem

With a limit of 1,000 files, 1,300 idle connections to each admin port used up the ledger nodes' files. Each node spun a core, and
exited when it next opened a log segment, so all three exited at the same entry. A bidder that dialled its broker while out of files
never dialled again, because the redial waited for the close of a channel that had never been made.

## The options

| Option | Why not |
|---|---|
| `jdk.httpserver.maxConnections` | It refuses the newcomer, so an idle crowd shuts out a cut. The JDK's server has no way to close a chosen connection |
| A short time-out for idle connections | A crowd that dials again keeps the port full |
| Jetty | Judged on paper. It would add its own threads to 600 bidders, and a second way to count connections beside Netty's |
| One limit for the whole process | A crowd at the admin port would push out a peer's unfinished handshake at the Raft port |
| **Netty's codec, with a virtual thread for each connection** | Chosen. It brings BoringSSL to the admin API, and a stalled client is now dropped by closing its channel, not by interrupting a thread |

## Details that matter

- A connection is closed beneath TLS. Netty's ordinary close waits up to 3 s to send `close_notify`, and holds the file meanwhile.
- gRPC's accepting thread outran the one that closed connections, and used up the files all the same. One thread now does both.
- A restarted node took up to 660 ms to refuse its first edit on a busy machine, in loading classes, which broke the 2 s of a cut. It now sends itself one malformed edit before it opens the port.
- Connections with a token could fill the port as well, by resting. They give way once they outnumber those without a key.
- gRPC pings an idle connection only after two hours, so a peer's abandoned connections would have kept their places. It now pings after 30 s.
- A crowd that dials faster than the limit for each handshake can still push out a peer before it shows its key. With the shipped units'
  limit that takes 4,096 connections within one handshake at the admin port, and 512 at the Raft port. Established links are never dropped.
