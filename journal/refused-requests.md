# A notice's first line is enough

## The problem

A real win with 17 KB of cookies got 431, and one with `Content-Length: 0` twice got 400. Neither was saved or counted, so no alert fired. And whatever followed a request of doubtful length on its connection was never read, which the README listed as a way to lose wins.

We had classed that last one as impossible to fix: the same bytes may be a body or a request, so either reading is sometimes wrong.

## Why that argument fails

It is right about answers, and about requests in general. But it asks only whether a reading can be wrong, and not what a wrong one costs.

- A notice's line holds a token that we signed, and its price. Nothing else in the request matters, and taking it twice is harmless.
- Suppose that a line which looks like a win's request was really part of a body. Then the sender wrote a valid token, after `GET` and before `HTTP/1.1` and a line break, into a request whose framing is broken. No JSON has that, since a string can't hold a raw line break.
  A sender who does it on purpose has the token, and could just as well have called the URL.
- Request smuggling needs an answer to go astray, or a request to pass a check that a proxy would have made. These lines get no answer, only notices are acted on, and a notice's only check is its token.

So reading such a line as a win has no victim, while passing it over loses money.

## Options

| Option | Verdict |
|---|---|
| Raise each limit, and tolerate each fault as it is met | Heads are now 64 KiB, and a length may be repeated. By itself this leaves the next fault to lose a win in silence |
| Only count refused wins | It makes the alert fire, and still loses them |
| **Hand every refused request's line to the router, and after a doubtful end every line that looks like one** | Chosen. A whole `GET` or `POST` is a notice like any other. The rest are counted as `malformed` |

A request that never ends is treated alike when its connection closes. A line that is cut short is only counted, since its price may be cut too. `HEAD` is only counted, since link checkers send it.

## What a tester found

Another model sent 36 broken notices to the first version. A tab after the method was neither saved nor counted. A trailing space, `http/1.1` or no version at all was counted though it could be saved, since the line feed already proves the target whole. All are saved now.

## Tests

`wire_refused_notices` sends 16 faults to a real bidder, most with three wins behind them. `RequestReaderTest.tellsTheLineOfEachRequestThatItRefusesOnce` splits such streams at every byte.
`ConnectionEndTest.theLinesBehindARequestOfDoubtfulLengthAreToldButNotAnswered` replaces the test that was expected to fail.

## Untidy codings

`Content-Encoding` is now read as a list, in which `identity`, a charset, a quality or a content type is passed over. A body that starts with gzip's two bytes is decompressed whatever the header says, since some exchanges flag it only in their URL, each in its own way. No JSON starts with those bytes.
A body that is compressed twice still gets 400, and so does a plain one that is called gzip.
