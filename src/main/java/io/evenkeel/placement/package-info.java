/**
 * Chooses which member of a group serves each listing, so that no server holds much more than its
 * share of any common word.
 *
 * <p>A server's <b>count</b> for a word is the number of listings with that word that it serves.
 * Its <b>load</b> is {@code (count - mean) / max(mean, 32)}. <b>Tracked</b> words carry the 1.3x
 * promise. <b>Steered</b> words are those that the rule looks at: the tracked ones, those close
 * behind, pinned words and <b>risers</b>, which are frequent in recent writes. A word's <b>slot</b>
 * is its position in the steered list. A <b>view</b> is one server's counts by slot, as sent to the
 * leaders of its groups. A <b>census</b> sums the counts up the tree, and the <b>steering</b> is
 * the list and means that come back down.
 *
 * <p>The <b>gate</b> makes a write wait if it would take a word past its limit. It judges by a
 * <b>forecast</b>: the views, plus the writes that they do not include yet. A group plans its moves
 * in <b>turns</b>, and leaves some out while its members lack headroom.
 *
 * <p>The deciding classes (Loads, Gate, GroupMover, WordList) know no network, disk or clock, so
 * that the simulator runs them unchanged. Unless a class says otherwise, it is confined to one
 * thread.
 */
@NullMarked
package io.evenkeel.placement;

import org.jspecify.annotations.NullMarked;
