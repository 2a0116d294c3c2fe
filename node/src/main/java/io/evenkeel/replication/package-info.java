/**
 * Keeps every group's listings the same on all of its in-sync members, through failures and moves.
 *
 * <p>This package holds what the others share: the messages, the times and the interfaces that the
 * rest of the product uses. Its records are immutable, and {@link
 * io.evenkeel.replication.DocumentClient}, {@link io.evenkeel.replication.ShareGuard} and {@link
 * io.evenkeel.replication.Mover} may be used from any thread.
 *
 * <p>A group's <em>leader</em> orders writes into its log. An entry is <em>committed</em> once
 * every in-sync member, on two machines or more, has synced it to disk, and a write is acknowledged
 * when all have released it. A <em>part</em> is the writes of one request that fall in one group.
 * The {@link io.evenkeel.replication.Placer} may make a write wait, and then only the start of its
 * part is logged.
 *
 * <p>Each package under it uses only those before it here: {@code leases}, {@code member}, {@code
 * catchup}, {@code moves}, {@code log}, {@code cache}, {@code reads}, {@code server} and {@code
 * client}.
 */
@NullMarked
package io.evenkeel.replication;

import org.jspecify.annotations.NullMarked;
