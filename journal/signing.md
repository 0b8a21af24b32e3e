# Signing from a saved state

State: Built, measured and **taken out again.** It saved about 0.2 µs of a plain request's 25, and 0.4 µs with every macro. For that it reached into the JDK's private classes, and needed a second implementation for when that fails. [signing.patch](signing.patch) has the code.

## The problem

Every token, click id and user hash is an HMAC-SHA256 of under 200 bytes. HMAC starts each of its two hashes with a block that depends only on the key, and `MessageDigest` can't restore a state without garbage. So a user's hash took four blocks where two would do, and a win's token six where four would.
The JDK also wipes its buffers twice for each signature. In a profile, the compression itself was only 40% of `Hmac.sign`.

That mattered most to [ads with macros](clicks-and-conversions.md#processor-time), which sign twice more, and to capped requests, which hash each spelling of an id.

## The options

| Option | Verdict |
|---|---|
| `MessageDigest.clone()` of a saved state | Not built. It makes four objects, twice a signature, on a thread that makes no garbage |
| SHA-256 written in Java | Not built. It would lose the processor's SHA instructions, which only the JDK's own method gets |
| A cheaper MAC | Not built. Tokens and stored hashes of earlier releases must still verify |
| **Call the JDK's compression function, and restore its eight words of state** | Built |

`Sha256.Resumed` reaches one private field and one method of `sun.security.provider.SHA2`, which the launcher opens. Every access is still checked against its array's bounds.
Where that package is closed, or a JDK names them otherwise, `Sha256.Restarted` does what was done before. `Sha256Test` holds both to `MessageDigest` at every length up to 300 bytes, and fails if the tests' JDK can't resume.

## What it gains

These are ns a request on the request thread, in one profile before and one after, at 20,000 requests a second with 39% bids and every ad with every macro. Parts that had not changed moved by up to a third between the two.

| `Hmac.sign` for | Before | After |
|---|---|---|
| The win's token | 316 | 128 |
| The click's token | 244 | 118 |
| The click id | 187 | 66 |
