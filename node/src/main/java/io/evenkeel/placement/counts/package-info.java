/**
 * A server's exact count of every word that it serves, and its reports of them to the leaders of
 * its groups. All of it runs on one thread, but for the analysis of stored listings.
 */
@NullMarked
package io.evenkeel.placement.counts;

import org.jspecify.annotations.NullMarked;
