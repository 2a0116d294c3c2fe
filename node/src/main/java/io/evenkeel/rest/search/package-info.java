/**
 * The endpoints that run queries. Searches are parsed and rendered on the connection's I/O thread
 * and block nothing. Scrolls and writes by query page through <b>matches</b>, and block a virtual
 * thread. Thread-safe.
 */
@NullMarked
package io.evenkeel.rest.search;

import org.jspecify.annotations.NullMarked;
