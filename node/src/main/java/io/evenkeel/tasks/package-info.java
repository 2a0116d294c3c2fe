/**
 * Long operations that any router can show and cancel.
 *
 * <p>A <b>task</b> runs on the router that took its request. Routers do not know each other, so
 * each reports its tasks to the <b>board</b>, which the tree's root keeps in memory, and hears back
 * which to cancel. When another server becomes the root, the next reports fill its board.
 *
 * <p>Everything here is thread-safe.
 */
@NullMarked
package io.evenkeel.tasks;

import org.jspecify.annotations.NullMarked;
