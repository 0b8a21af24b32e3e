# A bidder stays with a store that is no longer fed

**Found by** a model that read other projects' bug reports. Open connections outlive a change of DNS.

**How it showed.** The store's address moved to a promoted replica, and the old server was detached and left running. The profiles node had moved, and the bidder had not. It made no capped bid for as long as it was watched, every `/readyz` gave 200, and nothing was logged.

**Cause.** `StoreConnection.probe` dialled again only after three failures, and an answer with no seal was no failure.

**Fix.** A bidder that has believed no seal for 4 to 8 s, drawn at random, dials again at once and logs it once. The same holds for a profiles node that is its own store.

**The mirror image.** If the old server stays a primary, nothing moves the profiles node, and every bidder that starts later finds a store that nobody feeds. So every 5 s the node reads its token over a new connection, and opens the store again if that differs.
Comparing the server's `run_id` would be simpler, but a proxy may answer with several. The check may delay a seal by 0.2 s, and one that fails or takes longer is passed over. A cluster reports its own moves, and is not dialled.

**Cost.** During a rebuild, each bidder dials about every 6 s, which is 100 connections a second for 600 bidders. That load was not measured.

**Test.** `ValkeyTest.noFaultOfOneServerLiftsACap` gives the store's port to an empty server, and leaves the old one running.

## Tried by another

A model that had not written the fix gave the address to a stale copy of the store, which lacked a win and an erasure, and left the old server a primary. Then it moved the address back, to what was by then the stale one.
Capped campaigns bid steadily again after 11 and 13 s, on a loaded machine. No bid passed a cap or a block, and the erased user stayed erased. With a promoted replica, as first reported, 40 of 40 requests got bids. A real change of DNS was not tried.
