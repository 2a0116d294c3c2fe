/**
 * Pinned views: an index as it was at one moment, for a search that takes many requests.
 *
 * <p>A view decides which listings are shown, and in what order. What is shown of each is its
 * current version, so a listing is a hit if it matched in the view and matches now. A view starts
 * at a checkpoint, which is a sequence number in each group. A listing that has not been written
 * since is <em>untouched</em>, and the search index has it as the view does. For the others, each
 * copy of a group has a {@link io.evenkeel.store.Pin}, and keeps the versions that were current at
 * the start. Such a version gives its listing's <em>place</em> in a search. A page by {@code from}
 * also counts the places of the listings that no longer match, which are {@code Vacancies}.
 *
 * <p>A router opens a view with {@link io.evenkeel.pinned.Views}, and names it in each plan. On a
 * server, {@link io.evenkeel.pinned.PinnedSearch} answers those plans on the search threads, {@code
 * ViewKeeper} pins and ends views, and {@code Backfill} fetches what a copy has missed.
 */
@NullMarked
package io.evenkeel.pinned;

import org.jspecify.annotations.NullMarked;
