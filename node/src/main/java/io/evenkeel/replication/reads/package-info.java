/**
 * A server's answers to reads by id, scans and refreshes, under its leases. Reads run on any
 * thread, and polls and refreshes on the replication loop.
 */
@NullMarked
package io.evenkeel.replication.reads;

import org.jspecify.annotations.NullMarked;
