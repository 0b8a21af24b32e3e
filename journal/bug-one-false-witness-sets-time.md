# One false witness set the ledger's time

**Found by** a reader, which was a model.

**How it showed.** After the ledger's machines booted, its time could be up to 15 minutes wrong, until `ledger confirm-time`.

There were two false witnesses: a broker that was cut off across a `confirm-time --back`, and a lone broker whose machine was suspended. Once `WRONG_DATE` played both, 13 of 13 seeds failed, with the time up to 11 minutes ahead or 2 behind.
The same holds for a confirmation forwards, and for a suspended *replica* that is the only one not to boot. In all four, one count was taken as proof.

| Option | Verdict |
|---|---|
| A broker drops its count when its lease ends | It can miss a confirmation and keep its lease, since ledger time stands still in the outage. Not built |
| **The time names the number of confirmations, and so does a count** | Built. A byte in each renewal and reply |
| Count by `CLOCK_BOOTTIME`, or drop a count when the wall clock jumps | The first misses a paused virtual machine. The second silences the witness in just the leap that it is there for. Not built |
| A witness only refutes, and the shard then waits | The simplest, but four regions' brokers that agree would stop the bidding. Not built |
| **One witness refutes, and two set the time** | Built, as `Witnesses`. A suspension only lowers a count, so the latest is the one to test |

A suspended broker beside right clocks reads exactly as a right broker beside clocks that are ahead, so waiting is the only answer that is never wrong.
That has a price. A fleet of one region whose ledger boots on wrong clocks now waits until they are corrected, where it went on. Two witnesses that were suspended equally long, with no third, are still believed. So is a suspended replica while fewer than a majority have booted, since the shard then never stops.
Our first rule doubted a lone replica only once a majority was known to have booted. 10 of 169 seeds still failed, as it had told the others one by one, while their first reports came in.
In one more of 500, a report from before the outage was the second witness. Each sign of an outage now takes back what was told.

**Tests.** `WrongClockTest` has each case, and `WRONG_DATE` has three more mutants.

**Format.** The rule needs format 8, and the old one stays for format 7's entries. The first version put the number of confirmations in the middle of a lease's terms, which 0.3.0-beta.2 could not have read. It now goes last. We then appended the witnesses to the clock's part of a snapshot, not seeing that it shares its record with the keys' votes. The logs of 996f03a2 in `ReleasedLogTest` caught that at once.
