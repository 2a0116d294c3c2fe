/**
 * A group leader's decisions: where a new listing goes, and whether a write has to wait.
 *
 * <p>A leader knows each neighbour's counts from its last <b>report</b>. Its own writes and moves
 * are <b>in flight</b> until a report includes them. A word's <b>slack</b> on a server is how many
 * more listings it may have there before it passes 1.3 times its mean.
 *
 * <p>Nothing here knows a network, a disk or a clock, so the simulator runs it unchanged. All of it
 * is guarded by the lock of the {@code Loads}.
 */
@NullMarked
package io.evenkeel.placement.rule;

import org.jspecify.annotations.NullMarked;
