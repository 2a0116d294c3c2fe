# Reading mapped memory

**Problem.** The kernel reads a base a few bytes at a time, from loops that are several calls deep. Profiles showed a tenth of its time
in `isAlignedForElement` and `maxAlignMask`, which should have been compiled away.

## Options

| Option | Mean µs a search, on two VMs | First 10,000 searches |
|---|---|---|
| One `MemorySegment` that spans all addresses (ed7928c) | 55; 63 | 653; 592 |
| The same, with the JDK's own classes forced inline | 51; 66 | 543; 512 |
| **`sun.misc.Unsafe`** (0aebb47) | 44; 54 | 446; 420 |
| The same, with the JVM's usual limits on inlining | 45; 54 | 532; 420 |

The four ran at once on four cores. A segment for each file would be safe, but adds checks of bounds and lifetime to the first row, and was not built.

## Why

One read from a segment is about ten calls deep. In a small method C2 flattens them to one comparison, and the code that it printed for such a
method was ideal, which misled us for a while. In a larger one it stops part-way, and makes real calls, some into code that was never optimized.
Which methods suffer changes from run to run.

`Unsafe` is deprecated, and Netty already needs the option that allows it. It is confined to `index.segment.Memory`. The first row had no
checks either, so nothing was lost in safety. What stands in for them is that a file is read only after its checksum has passed, and only while it is held.

With `-ea`, as in every test's own JVM, each access through `Memory` is also checked against the live blocks in `Extents`. That finds a read past a base or a delta, or after it is freed, but not one that strays within it.
Vectors' loads go through the same check, and none was found out of bounds. `KernelAgreementTest` took 43 s without the checks and about 40 s with them, once each.

Folding gained nothing (296 against 288 µs a listing).

## Huge pages

With 4 KiB pages a read at random took 450 ns, and with 2 MiB pages 245. Linux held the bases in huge pages, all but 3% of 1.5 GB, when they were
written in aligned pieces of 2 MiB. That depends on the kernel and the file system, so other machines may be slower.
