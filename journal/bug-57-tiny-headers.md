# Tiny headers with no token killed any node

**Found by** an independent tester, which was a model.

**How it showed.** 2,400 connections each sent 16,000 headers `a:` and no end. A ledger node with 2 GB ran out of heap, and 400 were enough for a bidder or a broker with 256 MB.

**Cause.** Netty's limit counts a head's bytes, and each header takes about 100 more as objects. Nobody had multiplied a connection's worst case by the port's limit either. It came to 1.6 GB without this trick.

**Fix.** Each thing that a connection can hold now has a bound in heap.

| Held | Bound |
|---|---|
| Headers and trailers | 100 each |
| Parts that wait for the call's thread | 16 KiB, or 128 KiB under a token that can edit. They were counted as 8 parts of any size |
| Chunks of one byte, at 70 bytes each | Gathered into one piece a read |
| Heads over 20 KiB, and the decoder's buffers that they leave grown | A sixteenth of the port's connections, by a second `ConnectionLimit` |
| An answer that is not read | One piece of 32 KiB. The console's files and a scrape's text are shared, not copied for each call |
| Handshakes on a `link_port` | 2,048 |

**A wrong first idea** was to call a connection large by the bytes read before its token is seen. One TLS record holds 16 KiB of an honest edit, so a burst of edits would have closed each other. The threshold lies above a record, and counts only bytes from which nothing has been decoded.

**Test.** `WebServerTest.refusesMoreThanAHundredHeadersOrTrailers` and `onlySomeConnectionsMayHoldLargeHeads`.

**Cost.** A request with more than 100 headers gets 400. Small chunks are copied once more.
