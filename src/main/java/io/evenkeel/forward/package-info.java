/**
 * Lets a router reach every server of a large cluster over connections to a few.
 *
 * <p>A <em>forwarder</em> is a server that passes messages on, unread, between a router and the
 * servers of its range. It is the router's relay for that range, so both duties use the same
 * connections. A message travels in a <em>parcel</em>, and the <em>return address</em> that its
 * receiver sees names the forwarder, so that a reply goes back the same way.
 *
 * <p>Nothing is stored or resent. A forwarder can only lose or delay a message, which any network
 * may do. The leading coordinator's routine probes travel the same way. Everything here is
 * thread-safe.
 */
@NullMarked
package io.evenkeel.forward;

import org.jspecify.annotations.NullMarked;
