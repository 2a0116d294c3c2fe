/**
 * The clients whose requests make a history. The vocabulary is that of {@code verify.history}.
 *
 * <p>A <i>run</i> is a random word in every id and search, so that several runs can share an index
 * without seeing each other. <i>Ballast</i> is listings that exist only to be deleted unevenly,
 * which makes the cluster move the others. {@code Session}, {@code Listings} and {@code
 * ClientThreads} are thread-safe. Each other client is confined to one thread.
 */
@NullMarked
package io.evenkeel.tools.verify.clients;

import org.jspecify.annotations.NullMarked;
