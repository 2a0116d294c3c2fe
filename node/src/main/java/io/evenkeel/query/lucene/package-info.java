/**
 * Turns plan nodes into Lucene queries that take no statistics from the index they run on.
 *
 * <p>The queries are immutable and can be shared between threads.
 */
@NullMarked
package io.evenkeel.query.lucene;

import org.jspecify.annotations.NullMarked;
