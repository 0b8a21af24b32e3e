# Protobuf on the JSON path

## The problem

Google and others offer OpenRTB in protobuf, which a bidder answered with 400. The request's readers are 1,100 lines of rules about floors, blocks and consent, and every new field adds to them. A second copy would drift, and a drift is a bid that breaks a restriction.

## Reading

| Option | Verdict |
|---|---|
| Google's generated classes, copied into our request | Not built. It is a second set of readers, and makes an object of every field on a thread that makes no garbage. The published classes also end at OpenRTB 2.5 |
| Turn protobuf into JSON, and read that | Not built. It can only be slower than JSON |
| A cursor straight over the bytes | Designed and dropped. The format lets a list's items stand apart, a scalar come twice and a message merge. Our readers clear a slot when they meet it, so each would have needed to know |
| **One pass into a tree of the wanted values, and the same readers on that** | Built |

The readers now take `Values`, which `JsonValues` and `ProtobufValues` extend. A table gives each name its number, and a member is wanted if its name is one of the readers' `Field`s. So a field that is added for JSON is read from protobuf with no further change. Bid feedback and user ids, which were being written at the same time, arrived that way.

Floors were the one trap. The double nearest 0.1 is a little more, so rounding it up as we do in JSON refuses a bid of $0.10. The shortest spelling would make garbage. `Decimals.scaledUp` rounds to the nearest unit, and adds one only if that unit, turned back into a double, is below the value.

## Writing

An ad's fixed fields and markup lie in the index as JSON text.

| Option | Verdict |
|---|---|
| A second text of each ad in the index | Not built. It doubles the index's largest part for every fleet |
| An encoder beside the JSON one, which unescapes | Not built. Seats, `ext` and native markup would each be written twice |
| **Write the JSON, and turn it into protobuf by the table** | Built. It is 100 lines, and costs one more pass over each answer that has a bid |

## What it gains

Reading 4,096 of `bench`'s requests, as the best of 150 passes in thread time, three times on a busy machine:

| | Bytes | µs a request |
|---|---|---|
| JSON, before protobuf's classes are loaded | 2,341 | 3.98, 2.71, 2.43 |
| Protobuf | 1,445 | 2.66, 2.46, 2.20 |
| JSON, afterwards in the same process | | 2.73, 2.84, 2.52 |

We had expected protobuf to take half of JSON's time, since a bare walk had taken 0.37. It takes 0.9. The JSON reader finds its structure 64 bytes at a time, while each tag here waits for the length before it, and over half of the time goes into building the tree.
The tree also enters messages that only share a name with a wanted field, such as the supply chain's `source`. A [tape](leaner-wire.md#protobuf) has since replaced the tree, and still checks those.

The second subclass costs JSON about 0.1 µs, in the two runs that were quiet. The rehearsal sends a quarter of its requests in protobuf all the same, since otherwise the first real one would throw away the compiled readers.

## Tests, and what failed

`ProtobufTest` changes requests at random by Google's own descriptors, sends each in both formats, and compares the decisions, the reservations and the answers as Google's parser reads them. It uses none of our numbers.
On 1,002,000 requests the two formats agreed in every one. In as long a run of damaged bytes, the test stopped at one that we refuse for a stray end of a group, and that Google's parser took. We left that strict.
It can take other descriptors, and passed 60,000 requests each with the IAB's 2.6 and with Google's extensions of 2022. Newer numbers of Google's, such as both `dsa`s, a deal's `billing_id` and `segtax`, were read from a third party's copy of a later file, and no test has Google's classes for them. No real exchange has sent us a request.

The million missed the worst bug. A whole number read as absent wherever a reader allowed a fraction, so protobuf requests lost their `tmax` and their feedback codes. Neither is part of a decision or an answer, which was all that the test compared. Another model found it on real processes, when losses freed no money.

The played exchange shares no code with the bidder. It writes with Jackson's protobuf module. That module's parser misread our answers, first a list that an unknown field follows and then something that we did not trace, while Google's parser read them all. So the exchange reads with Google's.
