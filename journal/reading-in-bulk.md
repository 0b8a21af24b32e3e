# Reading JSON in bulk

## What holds today

A body is read in place, in four steps. Nothing is learned from earlier requests.

1. `Sweeps` make masks of the quotes, backslashes, control characters and white space, 64 bytes at a time.
2. `Outline` keeps what is neither white space nor inside a string, as in `{"":[12,""]}`, with each byte's place. That is about a third of a body.
3. `Grammar` checks the outline 60 bytes at a time, with shifts and carries. Only brackets, and literals other than plain numbers, take a step each.
4. `JsonValues` walks the objects that the request's readers enter, looks names up as it meets them, and passes other values by the masks.

A page's hosts and categories are read only when a campaign asks. The sweeps use the Vector API once `SweepsTrial` has seen them compiled, and tables until then.

**It takes half the time on real requests of many exchanges, and is level with the old reader on the default workload in a bidder.** The aim for that workload, 8,000 cycles, was missed: it takes 13,000 to 15,000.

## The problem

The [learned phrases](request-reader.md) took 12,200 cycles in a bidder, against a [bound](request-bounds.md) of 3,700. They were quick only while a sender kept its field order.
On 40 public sample requests in random order they took 24,000, of which 5,600 went on searching for a phrase before giving up. Shuffled fields took 1.8 times the usual time, and each new phrase made garbage.

## The result

The machine was an overloaded AMD EPYC (Zen 5) whose speed moved twofold, so every figure is a ratio within one run. In this table one process loaded both builds,
and gave them the same 32 bodies in turn, 400 times. The times are of the first run.

| Whole read, against `8187283` | Its µs | AVX-512 | AVX2 | 128-bit vectors | Tables |
|---|---|---|---|---|---|
| Default workload | 4.4 | 0.88 | 0.89 | 1.11 | 2.0 |
| `field` | 4.5 | 0.98 | 0.96 | 1.21 | |
| 8 KB | 5.8 | **1.26** | 1.22 | 1.54 | 3.1 |
| Shuffled fields | 7.8 | 0.63 | 0.67 | 0.78 | |
| Indented | 5.2 | 0.93 | 0.96 | 1.11 | |
| The samples as they are; without white space | 10.2; 7.2 | 0.51; 0.52 | 0.53; 0.56 | 0.60; 0.66 | |

Shuffled fields now take 1.27 times the usual time. The 128-bit column is this processor held to that width, which stands in for ARM; no ARM machine was measured.
On a core whose sibling was busier, the first and third rows were 0.70 and 0.94 of the phrases with the new category rules.

In a bidder, `lab/measure/duel` gave 1.01 (0.99–1.03) for the request thread on the default workload, with only the reader changed. Against a build from just before it, and with
half an hour of other changes included, the samples took 0.89, `field` 0.95 and 8 KB bodies 0.97.

So the phrases remain the quicker way through long, regular padding. They went because a reader that depends on no order has no bad case, and needs no ration of garbage.

## What was tried

| Change | Result |
|---|---|
| The first version, which noted each value's end as it checked the grammar | 1.17 of the phrases in a loop, and 1.35 at 8 KB. In a bidder the syntax was level, and the fields 2,100 cycles dearer, since they now look up the names |
| The stack of brackets in a register, with ends found only for values that are skipped; no step for a plain number; fields as numbers (`bb8ec13f`) | 0.95 of that, and 0.89 at 8 KB. Brackets fell from 1,700 cycles to 850 and literals from 900 to 350, and skipping costs 500 |
| Hosts and categories on demand (`8c13dc98`) | 0.89 in a loop that never asks for them |
| **Looking up a window's names together, without a branch** (`96274829`) | **Lost**: 1.2 in a loop, and the fields went from 8,800 cycles to 11,800 in a bidder |
| Gathering the outline by eight bytes on AVX2, in place of single ones (`16ea89f2`) | 0.78 of the whole read there |
| Gathering by whole blocks, which needs AVX-512's VBMI2 | 0.99 of that in a loop, but about 1,000 cycles fewer in a bidder, by two separate profiles |
| Four compressions of ints for the places, in place of one of bytes | The same |
| 256-bit vectors on this processor | 1.04 in a loop, and 1.04 of the whole request thread at 5 KB |
| Empty slots in the table of names marked as such, so that an unknown name takes one load fewer | No difference that we could see. Kept, as it is simpler |
| `-XX:-UseFPUForSpilling`, since the compiler parks integers in vector registers | 0.89 of the ratio to the phrases in a loop, and 1.00 in a bidder, with two processes of each. Not taken |
| The JVM's default inlining limits | No difference |

## Vectors and the compiler

Until C2 has compiled them, vectors are objects, and a request leaves about 150 KB of garbage. C2 never does where the processor lacks an instruction. So a thread of its own runs the sweeps
on zeros, and requests get them once they allocate nothing. The sweeps have no branch that depends on the bytes, so no rare request sends them back to the interpreter.

At first the thread tried one way of gathering after the other. Under traffic the second was still not compiled after 30 s, because the JVM raises its thresholds while its queue is long.
It now tries both together, and the launcher lowers those methods' thresholds to a fiftieth. The trial then took 1.0 s and 0.25 s of CPU on the loaded machine, where it had taken 3.2 and 0.7 with no traffic.

The incubator module costs a warning at each start, and keeps the module graph out of the JDK's ahead-of-time cache.

## Wrong guesses

- We expected the masks to cost a few cycles a block. In a warm loop, marking takes 14 and gathering 30, since a store of 64 bytes that is not aligned takes nearly three.
- We took a cold branch predictor for the cost of names in a bidder. Removing the branches made them dearer, so they were predicted well enough, and the cost is in instructions: C2 makes about 60 of one name, a third of them bounds checks and spills.
- The phrases looked like a trick. But one comparison that checks the grammar and resolves the names between two values is hard to beat: about 65 instructions a value, by our count, where a reader that learns nothing needs over 100.

## What is left

Syntax is at 2.6 times its bound and the fields at 4.3. Names are 2,900 of the fields' 8,100 cycles, and the rest is flat. Places of 16 bits would halve the stores in gathering, but need a second way for bodies over 64 KB.
Unchecked memory access would take the bounds checks out of names; it was not tried, since every index here comes from a sender's bytes.

The first request of a kind was to take under 5 ms. The rehearsal now has rare spellings, and on the overloaded machine `lab/measure/first-requests` put 14 of 15 real samples and all ordinary kinds under that.
Requests at the limits miss it: 2,000 international domains took 51 ms at first, against 90 before, and a megabyte of untidy categories 33 against 81. With 400 segments the median was 1.2 ms and the worst of 11 was 2.4, which is too few for a p99.

Garbage is left only where a request has an exponent in a number that is read, a name that needs parsing and is not remembered, or more items than a list keeps. One of the 40 samples has such a `badv`.

## How it is checked

- `JacksonComparison` holds each kind of sweep to Jackson, on the documents accepted, the values seen and where a skip ends. `JsonValuesTest` moves 47 valid and broken values across every place in a block and a window.
  Outside the tests, 9.6 million random documents, 60% of them broken, agreed at 512, 256 and 128 bits. Jazzer was not run again.
- `lab/measure/decisions` found no difference in 200,000 requests between the builds just before and after the reader, the texts of refusals included, apart from a fault's byte number, which it does not compare.
