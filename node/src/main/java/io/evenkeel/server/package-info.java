/**
 * A server process: the record store, replication, the indexes, placement and the answering of
 * searches, wired together on their threads. It holds no logic of its own.
 */
@NullMarked
package io.evenkeel.server;

import org.jspecify.annotations.NullMarked;
