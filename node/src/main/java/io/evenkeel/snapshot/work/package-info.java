/**
 * The work that a router hands to other nodes for a snapshot or a restore, and the servers' part of
 * it. Each piece of work is safe to do twice.
 */
@NullMarked
package io.evenkeel.snapshot.work;

import org.jspecify.annotations.NullMarked;
