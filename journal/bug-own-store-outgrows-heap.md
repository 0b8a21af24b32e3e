# A profiles node exited when its own store outgrew its heap

State: Fixed.

**How it showed.** In `users_own_store_outgrows_heap`, a node with 96 MB gets a million members of a live audience. e23659a7 ended with `OutOfMemoryError`, as it would have at each start. The node also keeps the copy of the erasures, so none could be confirmed meanwhile in a fleet with one region.

**Cause.** A Valkey or Redis says when it is full, and the feeder then only sweeps it. The node's own store never said so.

**Fix.** It counts 64 bytes and the entries of each profile, and refuses a batch that would pass three quarters of the heap less 32 MiB. The feeder's path for a full store does the rest, so the node stays up, `/readyz` says why it is unready, and deleting the audience frees the room.
We did not go by the JVM's free heap, which swings with the collector. The 64 bytes are an array's header and a place in a table that has just grown. They agree with the 850,000 members at which 96 MB [ran out](live-audiences.md#left-open).

**Cost.** A store is full before its heap is. A node of 96 MB holds 524,000 members.
