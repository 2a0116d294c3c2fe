/**
 * The search language. {@link SearchParser} reads a request once, on the router, into a {@link
 * SearchRequest}: the plan that servers run, and what is needed to write the answer.
 *
 * <p>Subpackages, lowest first: {@code plan}, {@code result}, {@code lucene}, {@code parse}, {@code
 * aggs} and {@code render}. Parsers are thread-safe; a request is used by one thread at a time.
 */
@NullMarked
package io.evenkeel.query;

import org.jspecify.annotations.NullMarked;
