/**
 * A cluster's own certificate authority, and the files that hold its secrets.
 *
 * <p>The <em>node certificate</em> lets its holder join the cluster. The <em>HTTPS certificate</em>
 * only proves a router's host name to clients. Everything here is immutable.
 */
@NullMarked
package io.evenkeel.certs;

import org.jspecify.annotations.NullMarked;
