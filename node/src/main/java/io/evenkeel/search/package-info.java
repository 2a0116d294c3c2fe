/**
 * A router's way to search: plans on one version of the statistics, fans out, and fetches the hits.
 *
 * <p>A hit is shown in the very version that was searched, so it agrees with the total and the
 * aggregations. The servers see to it that no such version is older than one already shown. {@link
 * io.evenkeel.search.SearchService} may be called from any thread.
 */
@NullMarked
package io.evenkeel.search;

import org.jspecify.annotations.NullMarked;
