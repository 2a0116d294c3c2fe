/**
 * Keeps one server's listings searchable.
 *
 * <p>The <em>serving</em> index holds the listings that this server serves, and the
 * <em>standby</em> index the other listings of its groups. A listing that is moving to or from this
 * server is in both. Both are derived from the record store: they follow its changes, and a group
 * is <em>reconciled</em> with a scan whenever changes may have been missed.
 *
 * <p>A moved listing that an index already has is <em>reassigned</em>: only its role changes, in
 * memory. Reconciling <em>rests</em> between slices while the machine is busy.
 *
 * <p>A <em>snapshot</em> is both indexes as they were between two changes. A <em>view</em> is some
 * shares of a snapshot, as of one map version. A group's <em>floor</em> is the oldest placement
 * generation that a snapshot can answer.
 *
 * <p>The public types are thread-safe. One thread, the {@code Indexer}, decides all the writing.
 */
@NullMarked
package io.evenkeel.index;

import org.jspecify.annotations.NullMarked;
