/**
 * Turns records into bytes and back, for the network and the disk.
 *
 * <p>A <em>layout</em> is derived from a type's declaration, so no message has a codec of its own.
 * An <em>open</em> type is one that is neither a record nor sealed; its values carry a hash of
 * their {@link io.evenkeel.wire.Tag}. Codecs are thread-safe; readers and writers belong to one
 * thread.
 */
@NullMarked
package io.evenkeel.wire;

import org.jspecify.annotations.NullMarked;
