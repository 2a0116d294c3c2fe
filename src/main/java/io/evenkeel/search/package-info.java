/**
 * A router's way to search: plans on one version of the statistics, fans out, and confirms the
 * hits.
 *
 * <p>A hit is <em>confirmed</em> by reading its listing from the record store, which is what makes
 * deletes and edits exact although the indexes trail. {@link io.evenkeel.search.SearchService} may
 * be called from any thread.
 */
@NullMarked
package io.evenkeel.search;

import org.jspecify.annotations.NullMarked;
