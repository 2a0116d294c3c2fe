/**
 * Strict reading of the JSON that users send: limits on its size, and no option left unread.
 *
 * <p>{@link StrictJson} is thread-safe. An {@link Options} belongs to one thread.
 */
@NullMarked
package io.evenkeel.schema.json;

import org.jspecify.annotations.NullMarked;
