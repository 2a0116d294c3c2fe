/**
 * Wires a router together: the process that speaks HTTP to clients and keeps nothing that matters.
 * The map and writes share one loop; cheap searches, costly ones and reads by id have one each.
 */
@NullMarked
package io.evenkeel.router;

import org.jspecify.annotations.NullMarked;
