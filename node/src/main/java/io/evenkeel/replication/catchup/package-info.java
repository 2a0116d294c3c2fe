/**
 * Making a member's data right when the log cannot. A <em>copy</em> sends a whole group. A
 * <em>recovery</em> restarts a group from the best log once all its in-sync runs have ended. The
 * <em>scrub</em> finds copies that differ. A <em>split</em> turns a copy into those of two halves.
 * Confined to the replication loop, with reads of the disk on other threads.
 */
@NullMarked
package io.evenkeel.replication.catchup;

import org.jspecify.annotations.NullMarked;
