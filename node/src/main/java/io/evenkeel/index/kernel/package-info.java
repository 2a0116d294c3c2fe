/**
 * Runs a search: matches it in each segment, ranks the matches, and counts them by facet.
 *
 * <p>No answer is cached. But what a dear query comes to in a base, which never changes, is kept by
 * {@link io.evenkeel.index.kernel.Reuse}, and narrowed to each search's own view.
 */
@NullMarked
package io.evenkeel.index.kernel;

import org.jspecify.annotations.NullMarked;
