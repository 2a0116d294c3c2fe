/**
 * The cluster-wide part of placement. One server, the root of the tree, sums all servers' counts,
 * revises the steered words, spreads their means, has stuck words levelled or named, and ends
 * fillings. It runs on the thread that counts words.
 */
@NullMarked
package io.evenkeel.placement.census;

import org.jspecify.annotations.NullMarked;
