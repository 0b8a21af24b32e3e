# Gzip

libdeflate inflates every request, through a direct call that leaves no garbage. A body of over 16 KiB is first walked by `BlockCounter`, and refused if it has over 1,024 blocks.
Answers of 2 KiB or more are compressed by `Gzip`, in Java, with the fixed codes.
[https-and-gzip.md](https-and-gzip.md) has how libdeflate replaced zlib.

## The problem

A valid megabyte of empty blocks, each with a Huffman code of its own, held a request thread for 61 ms. A block of twelve bytes makes libdeflate build its tables, which takes a microsecond. A limit on the output
can't see that, and libdeflate can't be stopped between blocks. Gunzip was also the dearest stage over HTTPS, at 21,200 cycles against a bound of 7,400.

## Ways to bound the work

| Option | Verdict |
|---|---|
| A smaller limit on the compressed size | 64 KiB would bound it at 4 ms, but refuse bodies that work today |
| A least ratio of output to input, over all or for each slice | Five bytes of deflate make a kilobyte of spaces, so it is met for nothing |
| The JDK's zlib for large bodies, stopped after some CPU time | A sound megabyte takes it 4 ms or more, so the limit would have to be about 15, and the answer would depend on the host |
| An inflater of our own for all bodies, which counts blocks (`aaeff2b`) | The strictest bound, but slower for every request. See below |
| **libdeflate, behind a count of the blocks of large bodies** (`8b830aa`) | Chosen. It costs an ordinary request one comparison |

The counter follows the codes and writes nothing, so it is half an inflater. It refuses whatever it can't follow, so libdeflate never gets a large member that was not counted.

| Body, in a warm loop on a busy EPYC | Bytes | ms |
|---|---|---|
| Empty blocks, which took 61 ms | 1,000,020 | 0.8–1.4, refused |
| The same, just too small to be counted | 16,230 | 1.5 |
| 50,000 empty members | 1,000,030 | 1.3–2.0, refused |
| 200 MB of spaces | 194,422 | 0.1, refused |
| A megabyte of requests | 268,951 | 3.2–3.6 |
| A megabyte of random base64, which is all literals | 787,792 | 8.4 |

The last row is the price: such a body is read twice. The first counter took one symbol at each look at the input, and 12 ms. It also counted symbols and not bytes, and took 11.6 ms over the spaces.

## Can Java inflate faster?

We expected so, since libdeflate is built for long streams and ours are 1.3 KB. It can't. One process took turns between the inflaters, 200 bodies at a time for 400 rounds, over 5,000 different
requests. The figures are the median of the rounds' ratios to libdeflate, which took 7–9 µs for 2.3 KB and 16–19 for 9 KB on a machine that was shared. Two runs of one variant differed by up to 0.07.

| Inflater | 2.3 KB, libdeflate's level 1 | `field`, zlib's level 6 | 9 KB, zlib's level 6 |
|---|---|---|---|
| The JDK's zlib, as a ratio of medians | 1.7 | 2.0 | 1.9 |
| Ours, at first | 1.22 | 1.32 | 1.35 |
| With matches copied as four words, in line (`aaeff2b`) | 1.08 | 1.21 | 1.15 |
| A table of 11 bits, not 10 | 1.10 | 1.17 | 1.21 |
| Matches by `System.arraycopy`; by the Vector API | 1.12; 1.04 | 1.30; 1.17 | 1.21; 1.25 |
| A hot loop with no calls in it | 1.09 | 1.16 | 1.26 |
| That loop on `Unsafe`, with no checks of bounds | 1.03 | 1.07 | 1.18 |

C2 keeps the bit buffer on the stack, because every check of bounds keeps more values alive. But even with no checks it only draws level, since both programs wait for the same chain.

## The bound

Each symbol's look-up needs the length of the one before: a mask, a load and a shift, or 7 cycles. That is 11,300 cycles for 1,620 symbols. Whether a symbol is a literal or a match can't be predicted, and we estimate
300 missed branches at 15–20 cycles. With 2,500 for the tables, one stream takes about 19,000 cycles, which is what libdeflate takes. So the bound of 7,400 holds only for interleaved streams with no branches.

We did not build those. A second decoder can start in the middle of a block, as Huffman codes fall into step. But that needs a pass that writes tokens and another that applies them, at about 30 instructions
a symbol against 20 now. We estimate a gain of an eighth of this stage on an idle core, and none beside a busy sibling thread. An exchange that can leave its requests uncompressed saves all of it.

## Answers

Compressing answers took 11,000 cycles a request on `field`, where one request in twelve gets an answer of 2 KiB or more. Sending them plain would cost nothing, but they shrink to a quarter, and users pay for the bytes.
They are mostly several bids of one campaign, so nearly all the gain is from repeats: zlib's fastest level made 932 bytes with codes of its own and 1,057 with the fixed ones. So `Gzip` (`a292fcbc`) only finds repeats.

| 328 such answers, of 4,151 bytes on average | Time, against libdeflate's level 1 at about 20 µs | Bytes |
|---|---|---|
| libdeflate | 1 | 924 |
| A hash table that is never cleared | 0.67 | 1,102 |
| Cleared for each answer, since its stale entries made a branch unpredictable | 0.52 | 1,102 |
| **The search in a loop of its own, which C2 keeps in registers** | 0.40 | 1,102 |

On text with few repeats, for which we used requests, it takes 0.60 of the time and makes 1,676 bytes of 2,324, against 1,353. In a bidder's profile the stage fell from 8,300 cycles to 3,600.
Creatives that were deflated beforehand could not share repeats between bids, which is where the gain is.
