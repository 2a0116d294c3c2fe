/**
 * Heartbeats and leases between servers that share a group. A <em>lease</em> is a peer's promise
 * not to commit without this server for a while. <em>Patience</em> is the extra silence allowed
 * while things are slow all round. A <em>fence</em> is the wait for a removed member's lease to
 * end. Confined to the replication loop.
 */
@NullMarked
package io.evenkeel.replication.leases;

import org.jspecify.annotations.NullMarked;
