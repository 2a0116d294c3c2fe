/**
 * The cluster map: what it holds, how it changes, and how every node gets it.
 *
 * <p>A <em>group</em> is a range of the id hash. Its <em>members</em> are the servers that should
 * hold it, and its <em>in-sync set</em> is the running processes that do. A <em>boot id</em> tells
 * one run of a server from the next. A <em>share</em> is the listings of one group that one
 * <em>owner</em> serves. A <em>command</em> asks the coordinators for a change; a batch of them
 * gives the next <em>version</em> of the map, and a <em>delta</em> is the step between two.
 *
 * <p>A group's members decide its leader and in-sync set, and the coordinators check and record
 * that decision. The coordinators decide members and server states.
 *
 * <p>Records are immutable. {@link io.evenkeel.map.MapSource} and {@link
 * io.evenkeel.map.CoordinatorClient} may be used from any thread; the other classes are confined to
 * one loop.
 */
@NullMarked
package io.evenkeel.map;

import org.jspecify.annotations.NullMarked;
