/**
 * The endpoints that run queries. A search is parsed on the connection's I/O thread, unless that
 * would be slow, and blocks nothing. It is rendered where it ends, or on a worker. Scrolls and
 * writes by query page through <b>matches</b>, and block a virtual thread. Thread-safe.
 */
@NullMarked
package io.evenkeel.rest.search;

import org.jspecify.annotations.NullMarked;
