# A store's restart can hand it to a second fleet

Found by an independent tester, a model. It needs a wrong fleet file, and 996f03a2 had no guard against that at all.

**Promise.** docs/users.md: a node leaves a store alone while another has fed it in the last 10 s. U26: an empty store is rebuilt.

**How it showed.** In `users_store_restart_admits_second_fleet`, a second fleet's node has been refused, and still runs. It took the diskless store at three of four restarts. The first fleet's node was then unready, and its capped campaign made no bid in 15 s. No blocked user got a bid.

**Cause.** The claim is the key `tl:feeder`, which is lost with the rest. Both nodes retry, and the first to reconnect keeps the store.

**Relatives.** The claim also ran out when the first node was down for 10 s. And under the same user key, the second fleet's bidders believed the first one's seals, and bid past their caps. `users_second_fleet_takes_idle_store` showed both.

**Fix.** The key `tl:owner` lists marks of the fleet, and never expires: the name and address of each ledger and profiles node, and a random one from the feeder's data folder. One in common is enough, so nodes can be replaced, and a fleet can move. A node that finds another fleet's store leaves it alone until it restarts or is given another. Bidders check the owner as they connect, and with each probe.

**Not chosen.** The user key and the authority can be rotated, and are copied with a fleet's folder. Waiting 10 s after a refusal would not cover a first node that is down.

**Tests.** Both scripts failed before. `LostKeysTest.aStoreStaysItsFleetsThroughASilenceAndThroughChangesOfItsNodes` needs the new code.

**Cost.** One more command for each batch and probe. A fleet that changes all its addresses and loses that folder at once must flush its store. The node connects again when the fleet file's nodes change.

**Left open.** An empty store is nobody's, so a second fleet's node that starts just then can take it. Two fleets with the same names and addresses have only the claim of 10 s.
