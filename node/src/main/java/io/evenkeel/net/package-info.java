/**
 * The real network between nodes: Netty over TCP, with mutual TLS beyond loopback.
 *
 * <p>Two nodes share up to three connections, called <em>lanes</em>: one for heartbeats, one for
 * small urgent messages and one for bulky ones. A connection opens with a <em>hello</em> that names
 * the feature levels, the cluster and the sender; after that each frame is a length and one
 * message. Public types are thread-safe.
 */
@NullMarked
package io.evenkeel.net;

import org.jspecify.annotations.NullMarked;
