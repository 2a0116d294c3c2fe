/**
 * Harm to a local cluster's processes, links and folders. Every fault undoes itself, and none
 * destroys more than one copy of anything, so every promise must hold throughout.
 *
 * <p>All of it is confined to one thread, apart from the threads inside {@code Switchboard}.
 */
@NullMarked
package io.evenkeel.tools.verify.faults;

import org.jspecify.annotations.NullMarked;
