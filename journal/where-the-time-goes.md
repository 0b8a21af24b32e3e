# Where the main job's time goes

## The question

Every profile that chose our speed work came from one machine, with four bidders at 25,000 requests a second each. The job has 600 bidders at 2,000 each, where a bidder's fixed costs and wake-ups may outweigh its requests.
One machine can't hold them: 600 bidders need about 200 GB and 65 cores. So, at full size, where does the time go, which machines are last, and what gives first at 1.5 and 2 times the load?
`lab/fleet/main-job.json` is the smallest layout that we expect to carry it: 30 machines of 8 vCPUs for bidders and their generators, and nine of 4 for the ledger and brokers.
