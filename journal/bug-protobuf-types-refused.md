# Sound protobuf gets 400 under its other media types

**Found by** an independent tester, a model.

**How it showed.** `application/protobuf` and `application/vnd.google.protobuf` got "the body is not a JSON object". The script is `auction_protobuf_types_refused`.

**Cause.** `BodyType` knew two names, and took all others for JSON.

**Fix.** It knows those and `application/x-google-protobuf`, and answers in the type that was sent.

**Test.** The bidder's `RouterTest.readsProtobufUnderEachOfItsNames`.

**Cost.** None.
