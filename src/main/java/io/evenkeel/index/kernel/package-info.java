/**
 * Answers the common shapes of search from bitmaps, with the same results as {@link
 * io.evenkeel.index.lucene.LuceneSearch}, to the last bit of every score.
 *
 * <p>A <em>table</em> gives each document of a Lucene index a <em>slot</em>, in order of place,
 * which it keeps through merges. New documents take the next slots, the <em>tail</em>, until the
 * index is <em>renumbered</em> into a new table. An <em>edition</em> is a table as of one refresh.
 * A <em>word</em> is 64 slots, or the {@code long} with a bit for each; a <em>summary</em> has a
 * bit for each word. A <em>window</em> is the words that one search looks at, and a
 * <em>position</em> is a bit's index among those words.
 *
 * <p>Postings and columns are <em>derived</em> from Lucene when a search first needs them, and are
 * kept in one cache of bounded size. They only ever grow, by slots that older editions lack, so
 * searches read them without locks while another thread extends them. A <em>lexicon</em> is a file
 * of all of a field's postings, from which a term is derived sooner.
 *
 * <p>A search compiles its query to {@link Clause}s, narrows the window, matches bitmaps, and then
 * offers a {@link Ranking} as few of the matches as can be hits. A clause's <em>ceiling</em> bounds
 * all of its scores, and its <em>bounds</em> those in each word.
 *
 * <p>One thread advances a {@link Kernel}. {@link Edition} and {@link KernelSearch} are
 * thread-safe.
 */
@NullMarked
package io.evenkeel.index.kernel;

import org.jspecify.annotations.NullMarked;
