/**
 * The segment that has a file, and how it is written.
 *
 * <p>A <em>fold</em> writes the live listings of some segments as one base. {@code Contents}
 * describes the file, {@code KeyEntry} a term's postings, and {@code TokenUnits} a listing's text.
 * Opened bases are thread-safe, and each writer belongs to its fold's thread.
 *
 * <p>The classes named {@code Growing} append to the same layout in a delta's {@code Region}.
 */
@NullMarked
package io.evenkeel.index.base;

import org.jspecify.annotations.NullMarked;
