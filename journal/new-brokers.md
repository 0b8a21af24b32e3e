# Taking up a new broker

**The problem.** A bidder read the list of brokers only as it started, so adding one meant rolling the fleet. The ledger needed nothing: it admits any broker by its certificate, and reads the fleet file anew for each status call.

**Which bidders move.** Each bidder shuffles the brokers by its own name, and prefers them in that order.

| Option | |
|---|---|
| Shuffle the new list | About two thirds of a region's bidders would move when a third broker comes, half of them between the old two. Each move fills a lease |
| Rank each broker by a hash of both names | It moves the fewest, and needs no state. But every bidder of a running fleet would get another first broker with the upgrade |
| **Put the new broker at a random place in the order so far** | It moves the fewest too, and a start is as before. A bidder that restarts may choose differently from before, which costs nothing, as it needs a lease anyway |

The move itself is the one by which a bidder goes back to a broker that has returned. A broker that is no longer listed counts as the worst, and keeps its link until its lease has closed, so no money is stranded.

**Shown by** `NewBrokerTest`, on real processes with two bidders and 400 requests a second. It lists and starts a broker that no running node has heard of, and then unlists the only other. In its first run 1,912 bids were made, no request lacked a permit, and the audit passed. `BrokerOrderTest` has the shares for 600 bidders.

**Not tried:** a new broker in another region, or under a large fleet's load. `cluster start` does not take up a broker that was added to a local cluster's file by hand.
