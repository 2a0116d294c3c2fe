/**
 * Harm to a local cluster's processes and folders. Every fault undoes itself, and none destroys
 * more than one copy of anything, so every promise must hold throughout.
 *
 * <p>All of it is confined to one thread.
 */
@NullMarked
package io.evenkeel.verify.faults;

import org.jspecify.annotations.NullMarked;
