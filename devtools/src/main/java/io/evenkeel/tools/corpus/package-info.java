/**
 * Job listings, writes and searches, each a pure function of a seed and a number.
 *
 * <p>A <em>word</em> is an {@code int}: its rank in the corpus's {@link
 * io.evenkeel.tools.corpus.Spelling}, commonest first. An <em>author</em> makes texts up, or takes
 * them from real listings. A <em>topic</em> is an occupation with the words that its listings
 * favour. A listing's <em>revision</em> is the number of the write that produced it, or 0 as first
 * loaded.
 *
 * <p>Everything public is immutable and thread-safe, as long as callers leave the arrays alone.
 */
@NullMarked
package io.evenkeel.tools.corpus;

import org.jspecify.annotations.NullMarked;
