# A store's restart can hand it to a second fleet

Found by an independent tester, a model. State: Open. It needs a wrong fleet file, and 996f03a2 had no guard against that at all.

**Promise.** docs/users.md: a node leaves a store alone while another has fed it in the last 10 s. U26: an empty store is rebuilt.

**How it showed.** In `users_store_restart_admits_second_fleet`, a second fleet's node has been refused, and still runs. It took the diskless store at three of four restarts. The first fleet's node was then unready, and its capped campaign made no bid in 15 s. No blocked user got a bid.

**Cause.** The claim is the key `tl:feeder`, which is lost with the rest. Both nodes retry, and the first to reconnect keeps the store.

**Relatives.** By reading, a flush does the same.

**Suggested fix.** Let a node make no claim until 10 s after it last saw another's.
