/**
 * What an operator needs to find a slow server or a slow search.
 *
 * <p>A server's <b>vitals</b> are its own figures for the last ten seconds, and are gathered over
 * the tree when someone asks. A <b>delay</b> is how a server looks to the routers and relays that
 * ask it. Routers are not in the map, so nobody can ask them all. Instead each sends a
 * <b>report</b> to the two <b>keepers</b>, the first live servers, whose <b>logbook</b> holds the
 * last ten minutes in memory. Nothing else depends on any of this.
 *
 * <p>Each class is confined to the loop that it is given, unless it says otherwise.
 */
@NullMarked
package io.evenkeel.vitals;

import org.jspecify.annotations.NullMarked;
