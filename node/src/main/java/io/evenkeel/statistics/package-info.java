/**
 * Cluster-wide term counts, so that a score depends on neither placement nor router.
 *
 * <p>The tree's root <em>recounts</em> when the index has changed enough, and <em>publishes</em>
 * the result under a version. Routers are told of it, fetch it and put the weights into each plan;
 * servers never need it, but two more <em>keepers</em> hold copies, so that a new root goes on from
 * them. In a large cluster, routers fetch through <em>mirrors</em>, which spare the root.
 *
 * <p>A version spells out the commonest terms. The others are <em>rare</em>, and it has their
 * counts by <em>key</em>. The public types are thread-safe.
 */
@NullMarked
package io.evenkeel.statistics;

import org.jspecify.annotations.NullMarked;
