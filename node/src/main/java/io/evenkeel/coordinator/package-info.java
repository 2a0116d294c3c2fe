/**
 * The coordinators: a Raft group that keeps the map, and the duties of its leader.
 *
 * <p>A <em>member</em> is one coordinator with one store; a fresh store is a new member. A
 * <em>roster</em> is the members at some point of the log. A coordinator cannot tell whether its
 * disk has gone back in time, so at every start it takes a <em>survey</em> of the others before it
 * runs Raft. The <em>vote floor</em> is the best log position that a survey found, below which no
 * candidate is heard. To <em>refound</em> is to start a new Raft group from one member's log. An
 * operator <em>excuses</em> a coordinator whose disk is gone for good. A <em>seat</em> is one
 * coordinator's store and the Raft node on it.
 *
 * <p>Everything here is confined to the coordinator's loop, which also waits for its disk.
 */
@NullMarked
package io.evenkeel.coordinator;

import org.jspecify.annotations.NullMarked;
