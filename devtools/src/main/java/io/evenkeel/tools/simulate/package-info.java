/**
 * Runs the placement and move code on thousands of servers in one process, on counts alone.
 *
 * <p>Time passes in ticks of one second. At the start of each, every server reports its counts and
 * the product's bank runs; then all leaders write and move at once, each blind to the others. A
 * listing is a number from which its words are drawn again when needed. Replication is not
 * simulated: a write commits at once, a batch of moves takes two ticks, and a copy takes a fixed
 * time per listing. Leaders run in parallel, but a seed always gives the same result.
 *
 * <p>The {@code Live} classes play the same scenarios on a real cluster, over HTTP.
 */
@NullMarked
package io.evenkeel.tools.simulate;

import org.jspecify.annotations.NullMarked;
