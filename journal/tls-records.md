# TLS records and handshakes

`Records` calls BoringSSL through tcnative's static methods, with no Netty engine, for both the handshake and the records. It does no I/O and leaves no garbage. `HandshakeLoop` answers one hello a turn,
the newest first. The listener sizes the process's table of files when it starts. All figures here are from a shared EPYC that was at times overloaded, so compare only within a table.

## Records

TLS cost 19,600 cycles a request against a bound of 1,500. A warm loop had shown only 1.2 µs for a record each way, so we took the rest to be cache misses on each connection's objects.

`lab/measure/duel --https --gzip --seconds 50` ran the builds side by side. The first three differ only in their records.

| Records | Request thread, against the first row | Garbage | Covers |
|---|---|---|---|
| Netty's `SSLEngine` on BoringSSL | 1 | Views and results for each record | Everything |
| **BoringSSL's own calls** (`896ea566`) | 0.940 (0.932–0.946) | None | Everything |
| The JDK's AES-GCM, with key updates and alerts, on secrets from BoringSSL's key log (`86037af2`) | 0.922 (0.915–0.930) | A cipher's state for each record | TLS 1.3 with AES, and no tickets |
| TLS in the kernel | Not measured: this kernel is built without it | | |

The JDK's lead of 2% is about what two processes of one build differ by. It would be a record layer of our own beside BoringSSL's, which TLS 1.2 and ChaCha20 still need, and its garbage can't be avoided through
the public API. So it was removed. BoringSSL's `EVP_AEAD` calls would serve such a layer with no garbage, but tcnative's library does not export them.

On `field` at 5,000 requests a second, where every session is cold, `lab/measure/profile` put the stage at 19,300 cycles against 30,200 for `8187283`. **That is still 13 times the bound.** Java's part and the two
copies are 7% of it, and `malloc` another 7%, as BoringSSL frees its buffers after every record. The rest is inside the library. Even `bioSetByteBuffer`, which only follows two pointers and stores three fields, has 18%
of the samples, so we infer that misses dominate. The bound assumes a session of two keys that lie together. Only a record layer of our own could have that, and the JDK's showed that it gains little.

When this work ended, a `duel` put the whole request thread at 0.932 (0.925–0.938) of `8187283` over HTTPS with gzip, and at 1.41 times the floor where `8187283` was at 1.52. The goal is 1.0, and the other stages were not rebuilt yet.

The rewrite mended other things too:

- The engine closed both directions at a client's `close_notify`. Now that client still gets its answers.
- A read that brought no plaintext was taken for the start of a record, so the request after a `KeyUpdate` was as old as the update. `Records` now follows the records' headers, and knows. A record that begins in the read that
  ends another also keeps its first byte's age, which had been a documented exception.
- TLS 1.2 can resume from a ticket. BoringSSL sends 1.3's ticket with the first answer, so it can't reset a sender that never reads, as [HAProxy's do](load-balancers.md#senders-that-leave).

tcnative's `setCertificate` methods refuse to work on BoringSSL, so each session is given the parsed chain and key, as Netty does.

## A crowd of handshakes

A pool kept 8,000 connections and gave each dial 1 s. After a stall of 1 s it never got in again: the queue was served oldest first, so every signature went to a client that was about to leave or had left.

| Option | Verdict |
|---|---|
| Skip the clients that have left | Not enough. The oldest that is still there has almost no time left |
| Cap the queue, or the wait in it | It needs a guess at the client's patience, and a refused client dials again at once |
| **Newest first, and close unread those that hang up** | Chosen. It needs no setting, and a crowd that is patient takes as long as before |

The thread that signs also reads the last step of each handshake, behind which a request waits. So it polls again after every hello. With an RSA key, the pool had 7,608 of its 9,835 requests answered in the first second after
the stall, and all from the next. It then opened 550–770 connections a second until it was full. Under lasting overload an old hello starves until its 10 s are up, which is the price.

A P-256 handshake takes the thread 227–266 µs, against 403 through Netty's handler, so 3,000 take under a second.

## The step onto 3,000 connections

With 9,000 requests a second running, 4,500 more came on 3,000 new connections. The step shed 734 requests in one run and 286 in another, and the second's p99 was 37–70 ms. We suspected the collector and
deoptimisation, and the logs cleared both: the pauses were 3 ms, and there was one trap. The cause was Linux's table of files. It doubles as it fills, and in a process with threads each doubling waits for an RCU grace period,
inside the `accept` of a request thread. Copying a file to the last place at start-up costs 0.5 MB once. In a run beside the second of those, the step then shed nothing, and that second's p99 was 12 ms on the old
connections and 21 on the new. The same must hold for plain HTTP.
