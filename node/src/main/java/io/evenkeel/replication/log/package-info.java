/**
 * Admitting writes, ordering them in a group's log, and getting that to every member. A
 * <em>link</em> is the leader's view of one follower. A <em>joiner</em> is a member that is
 * catching up, and it is <em>pledged</em> once commits and leases need it too. A write is
 * <em>plain</em> if it replaces or deletes a whole listing whatever is stored, and {@link
 * io.evenkeel.replication.log.ArrivalOrder} says when it is <em>late</em> or <em>superseded</em>.
 * Confined to the replication loop unless a method says otherwise.
 */
@NullMarked
package io.evenkeel.replication.log;

import org.jspecify.annotations.NullMarked;
