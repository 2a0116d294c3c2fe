/**
 * How a listing is laid out in Lucene, and how Lucene answers any plan.
 *
 * <p>A <em>role</em> is a listing's group and owner, which decide who sees it. A <em>selection</em>
 * is a set of shares, each at one placement generation. A <em>rank</em> is a sort value as a {@code
 * long} that is smaller for the listing shown first.
 *
 * <p>{@link LuceneSearch}, {@link SegmentRoles} and the records are thread-safe. The other classes
 * live for one search on one thread.
 */
@NullMarked
package io.evenkeel.index.lucene;

import org.jspecify.annotations.NullMarked;
