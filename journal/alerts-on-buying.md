# Alerts for a fleet that is well and buys nothing

The alerts watched the fleet's health. Series in which every request got 401 or 400, or a bidder had no store, fired none of them under `promtool` in 35 minutes. Fifty requests to a misspelt exchange, or behind a balancer's PROXY line, moved no metric.

| Alert | The choice |
|---|---|
| `ExchangeRefused` | A tenth of one exchange's requests, since Google throttles at 15%. It also needs one refusal a second, so an unused exchange and a stray caller page nobody |
| `RequestsMisdirected` | A rate and not a share, since a small exchange with a wrong URL is lost in the fleet's total. The port is public, so it is a ticket, at ten a second. Its label is one of four reasons, and never text from a request |
| `BidderLacksProfiles` | The gauge of the store is zero in a fleet that has none, and `no_profile` also counts a slow answer now and then. It needs both |
| `HeapNearlyFull` | The lowest use in ten minutes. The old generation's use after a collection changes only in a mixed one, which a quiet bidder may never run |

`SlowAnswers` moved from 15 to 25 ms. A request is dated from the earliest that it can have come, so the histogram had put 85 to 99% of answers over 10 ms where the client saw 8 to 10%. We did not date it later, since deadlines use the same time and must err early. The price is that a bidder whose slowest answers take 15 to 25 ms by that count no longer pages.

A request that is refused before any of its first line can be told is still counted nowhere.
