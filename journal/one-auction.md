# One auction for a capped request, and a line to the store for each thread

## The problem

With pricing, caps and the auction log on every campaign, one core of 76440c80 served a fifth to a quarter of its plain rate. `bench` used none of these, so no tuning had seen it.
Pricing was the largest part, and has its own entry. This one is about the look-up of a user's profile.

A request whose best match had a cap was read, matched and hashed, then copied, and then read, matched and hashed again once the profile had come. Its question went to another thread, through Netty and back, which took two wake-ups.
A profile at 14,000 requests a second, with caps and the log, had 22,300 samples on the request thread. Of those, 5,400 were in resumed requests, 930 in hashing ids and 330 in waking the store's thread. That thread had 3,000 more, and the log's 1,200.

## Measuring it

`bench --scenario full` and the features of `lab/measure` draw each campaign's modifiers, model and caps apart, so that no design gains from identical campaigns. Half bid on unknown users.
The million users have UUIDs, which are sought under two spellings, and a hundredth of them make a tenth of the requests.

Every figure here is from four vCPUs of a 32-vCPU EPYC whose load average was about 40. The same step of `saturate` moved by a third from minute to minute, so each change's own gain is from the paired slices of `duel`.
A first try with `saturate` alone could not tell three builds apart.

## Running the auction once

| Option | Verdict |
|---|---|
| Keep a parsed request for each waiting one | Tried before, in the [unreleased work](unreleased-features.md), and slower: 39 µs against 35 |
| Find the id first, and ask before parsing | Not built. It asks about every request, and about users who have opted out |
| **Finish the auction as if the profile were empty, and check the winners afterwards** | Chosen |

A profile can only refuse a match, except through the audiences that a campaign targets. So if every winner passes with the real profile, and the user is in no audience where a better match targets one, the auction would have ended in the same way.
`Supposition` keeps the winners' rows and that one flag. A `Draft` keeps the encoded answer, its log lines and its money. The check calls the same `ProfileRules.judge` as an auction does, under the same seals.
Anything else gives the money back and runs the old second auction: a full cap, no seal, no answer, other settings, a passed deadline, or an answer of over 16 KiB.

`SuppositionTest` compares 20,000 random auctions with ones that had the profile from the start. `WaitingBidsTest` follows the money.

- **A draft must find its own request.** Resuming one request also handles those behind it on its connection, and the router may refuse the first. So `Responder.ticket` says which request this is. Comparing ids would hand a neighbour the bid.
- **The funnel needs the profile for the losers too.** An imp's lot is now drawn before its auction, and one that is picked waits without a draft. The second auction takes the first one's lots, or refuted requests would be counted too often.
  Under 32 imps a second every one is picked, so a light load runs as it did before.
- **A miss may now be counted for a user who turns out to be capped**, since money is tried before the profile is known. That can draw money to a bidder, and can't lift a cap. Its effect on delivery was not measured.

| Request thread, mean µs in three spells of one run | Before | After | Ratio |
|---|---|---|---|
| All features, 14,000 a second | 50.5, 48.8, 50.2 | 46.6, 45.6, 45.7 | 0.92 |
| Caps and the log, 12,000 a second | 45.0, 45.3, 47.9 | 44.8, 43.8, 46.4 | 0.98 |

**Wrong guess.** We expected a fifth. Only 38% of requests wait, and reading and pricing had both just become cheaper. The store's thread took up to 2 µs more, probably since shorter turns make more questions.
A refuted draft costs its signing and encoding, about 2 µs, on top of the two auctions. Traffic in which most best matches are capped was not timed.

## A line for each busy thread

In slices the store's thread took 12 µs a request, nearly all of it in sleeping, waking and Netty's pipeline, for questions of a few users each.

| Option | Verdict |
|---|---|
| Run Netty's loop on the request thread | Not built. By the profile it would keep 60% of the cost |
| The unreleased `DirectReader` | It knows only Valkey without TLS, and neither today's seals nor owners |
| **A `Line`: one socket, an optional TLS engine, and only the look-up of each protocol** | Chosen, for the node's own store and a single Valkey |

The shared reader stays, since it probes, fetches catalogs, checks the owner and follows a cluster's slots. A line knows one exchange of messages. At any error, unsealed answer or silence it is dropped, and its questions go to the reader.
So the faults that the reader has been taught need no second handling. Three rules keep a line from believing more than the reader would:

- Its seals go through the same `StoreConnection.heard`.
- An answer that has lain for 0.1 s is not read. An old seal followed by the present one would pass for a renewal.
- A line to Valkey must show the same owner as the reader's connection, since the address may lead elsewhere by then.

| Caps and the log, µs a request in three spells | Shared reader | Own line |
|---|---|---|
| Request thread | 44.8, 43.8, 46.4 | 49.8, 51.9, 48.6 |
| The store's thread | 13.4, 13.3, 12.9 | 1.4, 1.3, 1.3 |
| Both | 58.2, 57.1, 59.3 | 51.2, 53.2, 49.9 |

That is 0.88. The request thread now pays for the send, which over loopback includes the kernel's work at the other end.

The first version dialled only after a whole busy second, so it missed half of each step of `saturate`. Dialling at the 64th question raised the three highest passes from 12,100–12,500 to 13,400–14,700, in one run whose builds also differed by other commits.

A profiles node used to send any answer of over 4 KiB as bulk, which waits for acknowledgements. That was found by reading. Answers of up to 256 KiB now go at once.

## Smaller trials

| Trial | Result | Verdict |
|---|---|---|
| Read an id by a table of sorts, without a branch on its digits | A UUID's two hashes took 750–930 ns against 1,010–1,260. 400,000 odd ids hashed alike | Kept |
| Resume requests after each round of 32 sockets, and not only at the end of a turn ([patch](one-auction-each-round.patch)) | 38–48 µs against 32–43, and highest passes of 15,700–16,500 against 17,100–18,000 | **Wrong guess.** More questions cost more than the shorter wait gains |

## Where it stands

These are the three highest passes of `saturate`, for all changes together, pricing included. Each row is one run, with the builds taking turns.

| Requests a second | 76440c80, all features | Now, all features | Now, plain | Against the release | Of plain |
|---|---|---|---|---|---|
| HTTP, 346c4dc4 | 5,400–5,700 | 17,100–18,000 | 26,300–28,900 | 3.1 | 62% |
| HTTP, 42323054, a slower spell | 3,800–4,200 | 13,400–14,700 | 19,100–21,100 | 3.5 | 70% |
| HTTPS with gzip, 346c4dc4 | 5,900–6,500 | 13,400–14,800 | 16,100–20,600 | 2.3 | 72% |

The aims were 5 times and 70%. Five times the release would be the whole plain rate on this machine, or more, so that aim needs a faster plain path too.

## What stands in the way

In `duel` the bidder takes 60 µs with all features and 41 without. No part of the difference is large. These are µs a request in one profile at 12,000 a second, before the last changes to ids and the log.

| Part | µs | What would lower it |
|---|---|---|
| Asking and reading the store | 3.4 | Fewer, larger questions, which means waiting. The send alone is 1.7 |
| Pricing | 3 | |
| The log's lines, and their compression | 3.3, and 2.9 that is now 1.3 | See [the log's entry](auction-log-cost.md) |
| Finding and hashing the id | 2.0 | HMAC hashes its two pads again each time, as the JDK can't restore a digest without garbage |
| Copying the request, and checking and sending the draft | 1.5 | |

- A profiles node takes 3 to 8 µs a request at these rates. It was not profiled, and neither was its feeder.
- A Valkey cluster has no lines, and none of these figures is with Valkey.
- The rehearsal has no store and no log, so a fresh bidder compiles these paths under real traffic.
