/**
 * The proof of the promise. It rests on two kinds of bound, each of which one server can keep
 * alone.
 *
 * <p>For every word, the census <b>deals</b> a <b>cap</b>, which no server's count may pass, and
 * gives each server <b>credit</b>: how many listings with the word it may lose. The cap is within
 * the promise even if all the credit is spent. Before a write or a move is logged, its leader
 * <b>claims</b> the room for it from the server that it changes, whose <b>ledger</b> has every
 * leader's claims. So the promise holds in whatever order the granted changes land.
 *
 * <p>A server answers a census with its <b>stake</b>: the bounds that it holds, which it goes on
 * using. A deal can lower them at any time, but gives out only the room that the stakes show to be
 * unused. So the promise also holds while some servers have a deal that others have yet to get. The
 * root remembers nothing from one round to the next, and neither do leaders hold any bounds, so
 * either can change at any time.
 *
 * <p>Nothing here knows a network, a disk or a clock, so the simulator runs it unchanged.
 */
@NullMarked
package io.evenkeel.placement.limits;

import org.jspecify.annotations.NullMarked;
