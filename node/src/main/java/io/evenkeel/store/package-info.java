/**
 * The record store: the only data on a server that cannot be derived from something else.
 *
 * <p>A <em>listing</em> is the newest version of one id, and a <em>tombstone</em> is a listing that
 * was deleted. Its <em>owner</em> is the server that serves it. A group's <em>log</em> is a row of
 * <em>entries</em>; a <em>position</em> is an entry's number in it, the same at every member.
 * <em>Applying</em> a committed entry changes the listings. A <em>receipt</em> remembers what
 * became of a request, so that a retry is answered and not applied again.
 *
 * <p>Records are immutable, and their arrays must not be changed. Reading is safe from any thread.
 */
@NullMarked
package io.evenkeel.store;

import org.jspecify.annotations.NullMarked;
