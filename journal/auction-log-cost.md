# What the auction log costs

## The problem

With every auction logged, a request makes about 370 bytes of lines. In a profile at 14,000 requests a second, writing them was 4.6% of the request thread. The log's own thread took 5.5% as much again, and 86% of that was zlib at its fastest level.

## Compression

Each option got 100,000 requests' worth of generated lines, in the pieces that a tenth of a second brings at three rates. The figures are µs and bytes a request, from the last of three passes.

| Option | Pieces of 600 KB | Of 6 KB | Of 400 bytes | Verdict |
|---|---|---|---|---|
| zlib, level 1 | 1.95, 59 | 2.52, 63 | 5.83, 83 | Before |
| libdeflate, level 1, a gzip member for each piece | 0.92, 52 | 1.29, 75 | 7.12, 258 | It can't continue a stream, and some readers stop without a word after the first member |
| The answers' compressor, with deflate's fixed codes | 0.67, 79 | 0.83, 102 | 2.33, 320 | A third more disk at best |
| **The same matcher over a sliding window, with codes fitted to earlier blocks** | 0.79, 60 | 0.82, 71 | 0.91, 91 | Chosen |

A log's lines stay alike, so the codes for the last megabyte suit the next, and one pass is enough. Every symbol keeps a code, so any text can be written. A block of under 4 KiB has the fixed codes, which need no listing.
A file is still one member that can be read up to its last write. At light loads it is about a tenth larger.

Joining libdeflate's output into one member was tried on paper. It needs the bit at which the last block ends, which the library does not tell.

In `duel` with all features, the log's thread fell from 2.5–2.7 µs a request to 1.2–1.3.

`LogFilesTest` wanted over 1,000 lines of random digits in 20,000 bytes, written 1,000 bytes at a time. That measured zlib's codes and not the folder's limit. It now wants 700 lines and three quarters of the limit in use.

## The lines

The time is now formatted once a millisecond, the region and the device's type are ready-made, a sample of 1 takes no hash, and a property is copied in one piece. By the profile those parts were about a quarter of the lines' cost.
The gain is too small for `duel` to show, and was not measured by itself.

What is left is many short appends, and the kernel's share of the write. Handing the log's thread binary records would move the formatting and not remove it, so it was not built.
