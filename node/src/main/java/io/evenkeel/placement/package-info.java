/**
 * Chooses which member of a group serves each listing, so that no server holds more than 1.3 times
 * its share of any common word.
 *
 * <p>A server's <b>count</b> for a word is the number of listings with that word that it serves.
 * <b>Tracked</b> words carry the promise. <b>Steered</b> words are those that placement looks at,
 * and a word's <b>slot</b> is its position in their list.
 *
 * <p>Each server keeps its {@code counts} and reports them to the leaders of its groups. A leader
 * applies the {@code rule} to them: it places new listings, and plans {@code moves}. Before it logs
 * a change, it claims the room for it at the server's {@code gate}. The {@code bank} gives out that
 * room and so keeps the promise, and its {@code steward} has stuck words levelled or named. {@code
 * steering} has the list and its means, and {@code report} takes exact counts on demand.
 *
 * <p>This package wires those parts into a server, and gives routers the balance report. Unless a
 * class says otherwise, it is confined to one thread.
 */
@NullMarked
package io.evenkeel.placement;

import org.jspecify.annotations.NullMarked;
