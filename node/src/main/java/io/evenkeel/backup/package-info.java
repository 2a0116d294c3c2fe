/**
 * The routers' work in repositories: taking snapshots, shipping the log and restoring.
 *
 * <p>Each is a <em>job</em>. The map's registry lists the jobs, each with the router that runs it
 * for a <em>turn</em>. If that stops answering, another takes over. A <em>sequel</em> is a hidden
 * snapshot at which an index's log goes on, after a restore in place or on a new branch.
 *
 * <p>Everything here blocks, and is thread-safe unless it says otherwise.
 */
@NullMarked
package io.evenkeel.backup;

import org.jspecify.annotations.NullMarked;
