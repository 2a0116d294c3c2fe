/**
 * Runs a search: matches it in each segment, ranks the matches, and counts them by facet.
 *
 * <p>It builds and caches nothing, so a search costs the same the first time that it is asked.
 */
@NullMarked
package io.evenkeel.index.kernel;

import org.jspecify.annotations.NullMarked;
