/**
 * Wires a router together: the process that speaks HTTP to clients and keeps nothing that matters.
 * Its map, searches and replicated writes share one loop.
 */
@NullMarked
package io.evenkeel.router;

import org.jspecify.annotations.NullMarked;
