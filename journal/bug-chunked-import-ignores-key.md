# A chunked bulk edit ignores its idempotency key

**Found by** an independent tester, a model.

**Promise.** A bulk file of up to 64 KiB under an `Idempotency-Key` is applied only once (`docs/admin-api.md`, A10). The manual does not ask for a `Content-Length`.

**How it showed.** A client streamed a CSV of one row, which resumed a campaign at $500 a day. A colleague then paused it and cut it to $10. The client's repeat under the same key got 200, and undid both: the campaign made 20 bids in 20 requests. With a `Content-Length` it stayed paused at $10. 996f03a2 does the same. The script is `admin_chunked_import_ignores_key`.

**Cause.** `KeyedFile.isOne` judges a file by `declaredBytes`, and takes one with no declared length for a large one. Its batches then get fresh keys, and nothing tells the caller. HTTP libraries send chunks for any body that is a stream.

**Relatives.** From reading: `BulkRoutes.admit` does the same, so the cuts of a chunked file of up to 4 KiB get no embargo on arrival (A46).

**Fix.** A keyed file with no declared length is first read to 64 KiB and a byte, and judged by what came. That gives a tiny one its embargo too.

**Tests.** `KeyedRepeatsTest.aChunkedFileKeepsItsKey` failed first.

**Cost.** Without a majority, such a file is refused only once that much of it has come.
