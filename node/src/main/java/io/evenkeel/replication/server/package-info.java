/**
 * Puts a server's side of replication together, and drives each of its groups by the map, messages
 * and the clock. {@link io.evenkeel.replication.server.Replication} may be used from any thread.
 */
@NullMarked
package io.evenkeel.replication.server;

import org.jspecify.annotations.NullMarked;
