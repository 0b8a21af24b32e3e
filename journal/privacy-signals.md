# Privacy signals

## The problem

The first reader looked at two bits of a TC string, and only if `gdpr` was set. On a running `f5b803d`, a campaign that
targeted a segment bid for a user in Germany with no signal at all, and on a string cut to 200 characters. With `coppa: 1`,
a user in the blocked segment `under-18` got the ad. A user whose GPP string showed no opt-out could not be reached.

## Decoding

| Option | Result |
|---|---|
| The IAB's Java libraries on the bid path | Not built. The GPP library turns a section into a string of ones and zeros and then into lists, and the TCF one fills bit sets. The bid path allocates nothing |
| A cache of verdicts by string | Not built. A string holds a time and one user's choices, so hashing it would cost about what decoding does |
| Our own reader on the base64, with the libraries as the tests' oracle | Chosen |

Reading a request only copies the strings. They are decoded once, if the request has segments or a campaign with a
suppression list gets as far as that clause.

JMH could not show the cost on a busy machine: the unchanged code gave 4.3 to 7.2 µs from one iteration to the next. So
each version was loaded into one JVM, and 120 batches of 8,000 requests of `AuctionBenchmark.readAndBid` took turns on one thread.
These are median ratios of thread CPU time to `12a7a57`, which took 4.9 to 6.3 µs, in three runs:

| Version | Ratio |
|---|---|
| `82b59e6`: privacy, providers and multipliers | 1.04, 1.05, 1.04 |
| `364bd17`, which also has the new block lists | 1.07, 1.04, 1.05 |
| The same, with a TC string for 1,200 vendors in every request | 1.18, 1.14, 1.15 |
| The same, with a GPP string in every request | 1.11, 1.11, 1.08 |

JMH's allocation profiler showed under 0.1 bytes a request with no string and with either. The 4% is about 0.2 µs, and was not
traced further. `bench --rate 25000` on the same machine gave 7,073 and 7,271 answers per CPU-second before, and 7,365 and
7,165 at `364bd17`, with 440,174 and 440,274 bids for the first seed.

## When the GDPR applies

Inferring it from the country met the frozen workload, whose European users have segments and no `gdpr` field. One region
would have lost its segment bids, and `bench` would have looked faster for doing less. Adding `gdpr: 0` to those requests
was the first idea, and was not built, because the workload's bytes are what makes versions comparable. An exchange's
`states_gdpr` says instead that an absent field means no. It is off by default, and the lab's own clusters set it.

## Which strings are valid

Global-scope strings, and new strings under an old policy, are refused although the libraries decode them. TCF 2.3 also calls a string
invalid if it was created since March 2026 without a list of disclosed vendors. That rule is applied only in part: a list that leaves us
out is a refusal, and a missing or empty list is not. The IAB's encoders still write strings without one, and a vendor's
consent bit already says that the user was asked. That was too lenient, since the framework calls such a string invalid: it now gives no consent.

The US national section grew from 60 to 70 bits while the IAB's encoder went on writing version 1, so its length decides the layout.

## Providers

A spelling such as `provider:id` would have changed the meaning of stored ids that hold a colon. Entries are JSON objects
instead, kept as one text around a control character that no stored id can hold, so the codec is unchanged.
The index still files a campaign under bare ids. Keys for each provider's id and name would have tripled the look-ups of every
request (not built), so they are made only when a candidate names a provider.
