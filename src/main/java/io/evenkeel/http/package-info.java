/**
 * The router's HTTP server. It knows OpenSearch's conventions (error shape, {@code pretty}, {@code
 * filter_path}) but none of its endpoints.
 *
 * <p>A <b>route</b> is one endpoint: its paths, the parameters it takes, the role it needs and its
 * handler. An <b>exchange</b> is one request and its response on a connection. The <b>body
 * budget</b> bounds the bytes of all request bodies that are being read or handled.
 *
 * <p>A connection and its exchanges are confined to one I/O thread. Handlers run there too and must
 * not block, unless the body is large or compressed or the route is a blocking one: then they run
 * on the worker pool. They may complete on any thread.
 */
@NullMarked
package io.evenkeel.http;

import org.jspecify.annotations.NullMarked;
