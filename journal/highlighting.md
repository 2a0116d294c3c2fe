# Highlighting

## The problem

On 15,000 real listings, highlighted searches ran at 251 a second against OpenSearch's 339. For each value of each hit the router
built a Lucene `UnifiedHighlighter`, indexed the value in memory, and ran the JDK's break iterators over it. That highlighter also
could not see inside a phrase prefix, so the prefix's words were marked wherever they stood.

## What was tried

The figures are microseconds of thread CPU per hit, as the best pass over 2,500 hits of 300 searches on New York City's postings
(5.8 KB each), with the title and the description highlighted. Other work kept the machine busy, so a step of under 20% is noise.

| Step | `standard` | `english` | `jobs` |
|---|--:|--:|--:|
| Lucene's highlighter | 87 to 104 | 128 to 153 | 148 to 211 |
| One pass over the terms, with phrases matched by position (`Sought`, `HighlightSpans`) | 50 | 119 | 145 |
| Parse only the fields that feed a highlight; find sentence ends by a scan; keep recent words' terms as objects | 47 | 99 | 190 |
| Keep each word's terms in one array (`KnownWords`) | 50 | 49 | 83 |
| Show the break iterators only what matters to them (`Breaks`) | 29 | 44 | 86 |

- **A wrong guess: sentences are the cost.** It was the word iterator, at 41% of the profile. To find one boundary it goes back a
  long way and reads forward again. It now sees one word.
- **Failed: finding sentence ends ourselves.** The scan equalled the JDK's forward iteration on 200,000 random texts, and still
  changed the fragments of 16% of real searches. The JDK's `preceding` does not agree with its own forward iteration: it often stops
  just before a full stop, and so OpenSearch's fragments often start with one. Running the JDK's iterator over an outline of the text
  keeps every quirk at a tenth of the characters.
- **Failed: a cache of words as records.** A look-up followed seven pointers, and cost nearly as much as stemming.

## What is left

A hit's 2.5 KB of text must be read once. Half of the 29 µs is that, and a quarter is finding the fields in the JSON and decoding
them. Of 600 real searches, 8 had a fragment that differed from OpenSearch's. In five, OpenSearch cuts a marked word such as
"agency’s" at the fragment's end, and Evenkeel shows all of it.
