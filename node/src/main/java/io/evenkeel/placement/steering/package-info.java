/**
 * Which words placement looks at, and what their means are. Nothing here knows a network, a disk or
 * a clock, so the simulator runs it unchanged.
 */
@NullMarked
package io.evenkeel.placement.steering;

import org.jspecify.annotations.NullMarked;
