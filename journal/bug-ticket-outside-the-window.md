# A TLS ticket pushed a connection's first bid past the client's window

**Who found it.** [The starved machine's probe](tracing-late-bids.md), over HTTPS, with a receive buffer of 4 KB and a client that read after 20 ms.

**How it showed.** The first bid on each of 32 connections had 3,004 bytes, where later ones had about 2,600. Its first packet left after 1 ms, and the rest after 23 ms, with a `tmax` of 20. No later bid was late.

**Cause.** BoringSSL holds the session's ticket until the first answer. The bidder judged whether an answer [fits TCP's windows](large-bids.md) by its plain size and the records' overhead, so about 400 bytes went uncounted.
The same held for the answer to a key update, and for the congestion window, where it cost a round trip that no deadline had allowed for.

**Fix.** The windows count the bytes that are really sent. If encryption gives more than was expected, the bid is judged again by its real size, and is taken back if it does not fit. The no-bid then carries the ticket.
We did not reserve room for a ticket beforehand, since BoringSSL does not say what it holds.

**Test.** `ClientSocketTest.theTicketThatGoesWithTheFirstAnswerCountsAgainstTheClientsWindow` failed first. The probe's case then had no late bid in 3,122.

**Cost.** One comparison for each bid, which was not timed. A connection's first bid becomes a no-bid if it is within a ticket's size of the client's window.
