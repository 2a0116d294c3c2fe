/**
 * The search language. {@link SearchParser} reads a request once, on the router, into a {@link
 * SearchRequest}: the plan that servers run, and what is needed to write the answer.
 *
 * <p>Subpackages, lowest first: {@code plan}, {@code result}, {@code lucene}, {@code parse}, {@code
 * aggs} and {@code render}. Parsers and requests are thread-safe.
 */
@NullMarked
package io.evenkeel.query;

import org.jspecify.annotations.NullMarked;
