/**
 * Folders and processes on this machine.
 *
 * <p>A <em>settings folder</em> is what {@code init} makes and every node reads. A <em>node
 * folder</em> holds one process's {@code pid}, {@code log} and {@code data}. A <em>local
 * cluster</em> is a whole cluster on the loopback interface, with both in one folder.
 *
 * <p>All state is in those files, so any process can act on a cluster that another started.
 * Different nodes may be acted on from different threads at once; one node may not.
 */
@NullMarked
package io.evenkeel.tools.local;

import org.jspecify.annotations.NullMarked;
