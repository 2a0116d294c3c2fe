/**
 * Lets Lucene run the queries that walk a field's terms or need sloppy positions, over a segment.
 *
 * <p>Lucene keeps no index of its own. Everything here lives for one search on one thread.
 */
@NullMarked
package io.evenkeel.index.lucene;

import org.jspecify.annotations.NullMarked;
