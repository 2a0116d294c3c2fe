# The Vector API in the kernel

## The problem

The kernel's profile was flat, but a fifth of it was loops over sets of slots: 3 ns for each 64-slot word, where reading the word
costs 1. They went word by word through a summary, so that sparse sets were cheap, and no compiler could vectorize them. An earlier
trial on the old kernel had found no gain from the Vector API, and the first design took that at its word.

## Method

`IndexBenchmark`, 200,000 listings, the everyday mix. The machine was at a load of 50 to 100, and one build differed by a third from
core to core. So each pair of builds ran **at the same time on the same core**, and thread CPU time is compared. Such pairs agree to
about 2%. Each figure is one pair.

| Change | Against | Time |
|---|---|---|
| Whole runs of 64 words, in plain loops for the compiler to vectorize (not committed) | Word by word | 0.97, 0.96, 0.92, 0.93 |
| Whole runs with the Vector API | Word by word | 0.89, 0.91, 0.90 |
| The same, with radii, peaks and the scan for phrases too (480dc4e, chosen) | Word by word | 0.86 |
| Fetching a bitmap's lines before the loop | Without | 1.01. It was removed: the vector loop is short enough to overlap its own misses. |
| Fetching the rest of a text in which the anchor comes more than once | Without | 0.99, 0.99 |

The plain loops lose half of the gain to the scalar steps that the compiler puts before and after each loop of only 64. They also need a
second loop for the summary.

## What it costs

- The module is still incubating. Java prints a warning at each start, and a later Java may change the API. Only `Vectors` names it.
- Uncompiled vector code makes an object of every vector. On one core, the first four rounds of 10,000 searches took 587, 189, 110 and
  39 µs each, against 442, 205, 143 and 60 before. With the loops kept out of their callers (`dontinline`) they took 464, 173, 125 and 56.
- Routers run the kernel too, on a page's hits. The first commit forgot that, and every search with named queries failed.
- The first version found summaries with masks. With `-XX:UseAVX=2` it was as quick, but with 128-bit vectors (`-XX:UseAVX=1` or `0`) Java
  imitated the masks, and a search took 4 to 6 times as long. Arithmetic in their place costs 2 to 3% with AVX-512. With it, AVX without AVX2
  takes 1.09, and SSE alone 1.58. Arm was not tried.

## Not built

Compressing a facet's column by the set's bits would skip listing the slots. Only AVX-512 can compress bytes, and elsewhere Java
imitates it very slowly.
