/**
 * Reads OpenSearch's query language and sort clauses into plan nodes.
 *
 * <p>A <em>boost</em> is passed down the tree and folded into the leaves' weights. The parsers of
 * one search share a {@link ParseContext}, and belong to one thread.
 */
@NullMarked
package io.evenkeel.query.parse;

import org.jspecify.annotations.NullMarked;
