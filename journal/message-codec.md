# One derived codec for every message

**Problem.** The design has dozens of kinds of message and record, and each needs a format with a
version, a decoder that survives any bytes, and a place in the simulator.

| Option | For | Against |
|---|---|---|
| A hand-written codec per message | Fastest | Each is a place to forget a bound, and each needs its own fuzzing |
| Protocol Buffers | Fields can be added | Generated classes beside the records, and copying between them |
| Jackson with a binary format | Already a dependency | Names on the wire, in a partial answer that must cost almost nothing |
| Derive the layout from the record | One decoder; a message is one line | Reflection on the hot path; no field can be added without a new version |

Only the last was built, so this was a choice by argument and not by measurement. What was measured is
its cost. In a profile of a server answering 3,300 searches a second, writing took 7% of the samples
and reading 5%, including the copying of listings' bytes.

**Details that mattered.**

- A sealed type's tag is a hash of the variant's name and not its position, so adding a variant does not
  renumber stored ones.
- An empty record takes one byte. Otherwise a list of a billion of them fits in five bytes, and the
  check of a count against the remaining bytes means nothing.
- A process reads only the classes that it has asked to receive, so a peer cannot make it build others.

**A wrong guess.** Dropping a message of a kind that nobody listens for yet looked harmless. But a server
that is starting can drop a search and then answer the probe that follows, so the router would think it
merely busy and wait 30 s. That was found by reading, and is why an overdue server is now covered
whatever the hedging budget.

## One method handle for each record

A record was first written by a loop over its getters and layouts, which boxed every number and made two
calls that the JIT could not inline for each component. That was about 6% of a server's CPU under search.
Each direction then became one composed method handle (7da246f), with the same bytes. These are nanoseconds a
search in frames of ten, from two alternating runs, with 4 MiB read between frames:

| | Loop | Composed |
|---|---|---|
| Decoding a plan | 2,265, 1,538 | 880, 709 |
| Encoding an answer | 3,919, 2,981 | 1,784, 1,587 |
| Decoding an answer | 3,021, 2,236 | 1,731, 1,374 |

The first use of these types takes 15 to 40 ms longer. Hand-written codecs were not tried.

## One class for each record (ad14c818)

Java makes a class for each shape in a composed handle, and another for each handle that has been called 127 times. A server had 1,859 such classes, other uses of handles included.
Most messages are sent a few dozen times a second, so those stayed half compiled for minutes. The codec was 1.7% of a core at 10,000 searches and 20 writes a second.

`RecordCode` now makes one plain class for each record, with the JDK's class-file API. The bytes are the same. Making the classes in the build would need an annotation processor, and was not tried.
One server had handles and two had classes, in one cluster at 8,000 searches a second. The two also had [cheaper look-ups](a-server-outside-the-kernel.md#every-microsecond-in-a-cluster), which account for part of the last row.

| | Handles | Classes |
|---|--:|--:|
| Classes loaded in the first 110 s | 9,392 | 7,990 |
| Both compilers' CPU in that time, s | 32.7 | 29.7; 29.7 |
| The network thread in the next 30 s, % of a core | 6.0 | 5.2; 5.4 |

Two minutes later the network threads differed by only 3 to 8%.
