# Bounding the admin API

## The problem

The admin API shares a heap, cores and the books' lock with the replica that grants money. On `f5b803d`, stalled downloads or one page
of large campaigns filled a 2 GB heap, and readers of one campaign's `/money` stopped another from bidding.
[Benchmarks](figures-at-0.4.0-beta.1.md#heavy-admin-calls) has the figures.

## Options

| Option | Outcome |
|---|---|
| One limit on all calls | Not built: 300 stalled readers would fill it and shut out a cut. |
| A time limit on every answer | Not built: a large win log takes hours, and a client may pause for good reasons. |
| Reports from a second copy of the books | Not built: it doubles the heap and the work of applying, and bounds no reader's own memory. A campaign's encoded bytes never change, so a reference to them is already a copy. |
| A lane for each kind of call, which drops stalled clients only while another call waits | Built. |

A call moves to another lane when it learns its size, and any read that starts to stream becomes a download, so a new report is bounded
without asking. A small edit takes no place until its body has arrived. A cut of a large campaign waits for room to print its answer only after its commit.

The JDK's server has no write timeout, and only an interrupt closes its socket from outside. An interrupt would also close a file channel
that the thread was using, so it is sent only during a socket call. Virtual threads are not preempted, so the scheduler gets more carriers
than the lanes can keep busy. That step rests on argument, and was not measured alone.

## What the measurements corrected

We thought that the decode under the lock was gone once the route took the packed campaign. Bids were back at 100%, but 128 readers got only
4,576 answers in 20 s and a cut took 1.2 s. We blamed the fair lock's queue and queued readers apart from entries: 4,446 answers, and 1.5 s.
A thread dump showed a second decode, where the plan read the campaign's hours. The pacer did the same. With that gone there were 31,000 to 54,000 answers.
The readers' queue stays, since it bounds what an entry waits for, but it showed no gain here. A test now measures what every `GET` route allocates while it holds the books.

Cuts then still seemed to take 0.55 and 0.97 s. That was the benchmark: its timing thread shared Python's lock with 128 busy readers.
With the readers in a process of their own, the next run's slowest cut took 0.04 s. The 0.55 s run also bid on only 98.6% of requests;
we had been editing the bidding campaign by hand near its end, and did not establish the cause.

## Downloads in HTTP/1.0

nginx asks in HTTP/1.0 by default, where an answer of unknown length ends by closing the connection, just as a crash does.

| Option | Outcome |
|---|---|
| A last line that says "end" | Not built: released scripts would read it as a row, and `curl` would still succeed. |
| Refuse HTTP/1.0 | Not built: it breaks every download behind a default nginx. |
| Count in a first pass | Not built: spend changes between the passes. |
| Always send chunks | nginx and `curl` read them, but a true HTTP/1.0 client would not, and a second default nginx in front would lose the signal again. |
| Always gather in a file, and send its length | Right for every client, but a large win log would fill the disk, or pass nginx's 60 s before its first byte. |

The last two are combined: the answer is gathered for up to 128 MiB or 20 s, and goes on in chunks after that.
