/**
 * The router's HTTP server. It knows OpenSearch's conventions (error shape, {@code pretty}, {@code
 * filter_path}) but none of its endpoints.
 *
 * <p>A <b>route</b> is one endpoint: its paths, the parameters it takes, the role it needs and its
 * handler. An <b>exchange</b> is one request and its response on a connection. The <b>memory
 * budget</b>, which reads share, bounds the bytes of all requests in flight, from their bodies to
 * their responses.
 *
 * <p>A connection and its exchanges are confined to one I/O thread. Handlers start there too and
 * must not block, unless the body is large or compressed or the route is a blocking one: then they
 * run on a <b>worker</b>, which is a virtual thread. They may complete on any thread, which renders
 * a small response itself and leaves any other to a worker.
 */
@NullMarked
package io.evenkeel.http;

import org.jspecify.annotations.NullMarked;
