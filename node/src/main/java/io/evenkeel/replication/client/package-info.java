/**
 * A router's side of replication: getting writes to their leaders and reads to any member, with
 * retries. {@link io.evenkeel.replication.client.RemoteDocuments} may be used from any thread, and
 * the rest is confined to one loop unless it says otherwise.
 */
@NullMarked
package io.evenkeel.replication.client;

import org.jspecify.annotations.NullMarked;
