/**
 * Picks a search's hits from its matches.
 *
 * <p>A <em>measure</em> reads one sort key in one segment. A <em>rank</em> is the first key's
 * number, arranged so that less is better. Everything here lives for one search on one thread.
 */
@NullMarked
package io.evenkeel.index.rank;

import org.jspecify.annotations.NullMarked;
