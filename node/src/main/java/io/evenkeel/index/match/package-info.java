/**
 * Finds and scores a query's matches in one segment, a run at a time.
 *
 * <p>The {@code Compiler} turns each node of a plan into a <em>clause</em>. A clause's
 * <em>ceiling</em> is a score that it never passes, by which ranking skips matches unscored. The
 * <em>bar</em> is the score of the last hit so far. Scores are Lucene's to the last bit. Everything
 * here belongs to one thread.
 */
@NullMarked
package io.evenkeel.index.match;

import org.jspecify.annotations.NullMarked;
