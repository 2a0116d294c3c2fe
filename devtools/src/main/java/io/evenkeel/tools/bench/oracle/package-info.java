/**
 * Judges search answers from the corpus alone, with none of the product's search code.
 *
 * <p>A write is <em>settled</em> for a search if it was acknowledged two seconds before the search
 * was sent. A search may see a listing's last settled revision, or any later one that was sent
 * before its answer came. A listing is a <em>sure</em> match if all of those revisions match, and a
 * <em>possible</em> match if any does. A right answer lies between the two.
 *
 * <p>The public classes are thread-safe.
 */
@NullMarked
package io.evenkeel.tools.bench.oracle;

import org.jspecify.annotations.NullMarked;
