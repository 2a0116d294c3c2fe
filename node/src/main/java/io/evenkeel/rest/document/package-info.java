/**
 * Reading and writing listings by id, singly and in bulk.
 *
 * <p>An <b>action</b> is one write as the client stated it. The writer checks it against the
 * mapping and turns it into a replicated write. An <b>outcome</b> is what the client is told.
 *
 * <p>Writes block a virtual thread until they are answered. Reads block nothing. Thread-safe.
 */
@NullMarked
package io.evenkeel.rest.document;

import org.jspecify.annotations.NullMarked;
