/**
 * Keeps every group's listings the same on all of its in-sync members, through failures and moves.
 *
 * <p>A group's <em>leader</em> orders writes into its log. An entry is <em>committed</em> once
 * every in-sync member, on two machines or more, has synced it to disk. A member <em>releases</em>
 * an entry once it has applied it and expects it to be searchable in time, and a write is
 * acknowledged when all have. A <em>lease</em> is a peer's promise not to commit without this
 * server for a while; a <em>fence</em> is the wait for a removed member's lease to end. A
 * <em>joiner</em> is a member that is catching up, and it is <em>pledged</em> once commits and
 * leases need it too. A <em>witness</em> is a member that knows of a commit. A <em>part</em> is the
 * writes of one request that fall in one group. The {@link io.evenkeel.replication.Placer} may make
 * a write wait, and then only the start of its part is logged.
 *
 * <p>{@link io.evenkeel.replication.DocumentClient}, {@link io.evenkeel.replication.ShareGuard} and
 * {@link io.evenkeel.replication.Mover} may be used from any thread. The other classes are confined
 * to one loop unless they say otherwise.
 */
@NullMarked
package io.evenkeel.replication;

import org.jspecify.annotations.NullMarked;
