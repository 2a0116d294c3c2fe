/**
 * Finds listings to move: off a server on which a word is <b>hot</b>, that is, nearing its limit;
 * off a server that has more listings than its partners; and off one that is leaving a group.
 *
 * <p>{@code Planner} decides, and the simulator runs it unchanged. The other classes feed it on a
 * real server, on one thread of their own.
 */
@NullMarked
package io.evenkeel.placement.moves;

import org.jspecify.annotations.NullMarked;
