/**
 * Builds Lucene analyzers from OpenSearch's {@code analysis} settings.
 *
 * <p>An analyzer is a <em>chain</em>: character filters, one tokenizer, then token filters. A
 * <em>normalizer</em> is a chain that keeps a keyword whole. Analyzers are thread-safe.
 *
 * <p>Every part that can take more than linear time, or make more than it is given, stands behind a
 * <em>meter</em> that charges the current {@link Budget}.
 */
@NullMarked
package io.evenkeel.schema.analysis;

import org.jspecify.annotations.NullMarked;
