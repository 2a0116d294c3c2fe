/**
 * What a router sends to every server for one search.
 *
 * <p>A {@link Plan} is self-contained: text is analysed, dates are resolved, boosts are folded in
 * and every term carries its BM25 weight. So a server needs neither the mapping nor statistics, and
 * a score does not depend on where a listing is held.
 *
 * <p>A <em>stored number</em> is the {@code long} that a numeric or date field holds in the index:
 * see {@link io.evenkeel.schema.LuceneLayout}. All types but {@link NoStatistics} are immutable and
 * compare by value.
 */
@NullMarked
package io.evenkeel.query.plan;

import org.jspecify.annotations.NullMarked;
