/**
 * The HTTP client that the commands share. It speaks only the public REST API, so it drives
 * OpenSearch as well as Evenkeel.
 *
 * <p>An <em>endpoint</em> is a list of router URLs with the credentials and the certificate
 * authority needed to reach them. {@link io.evenkeel.tools.client.ClusterClient} is thread-safe and
 * the records are immutable.
 */
@NullMarked
package io.evenkeel.tools.client;

import org.jspecify.annotations.NullMarked;
