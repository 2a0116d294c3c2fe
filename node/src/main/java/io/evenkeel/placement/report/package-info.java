/**
 * Exact counts on demand, gathered through the tree for the balance report, health and the steward.
 * No write waits for them. Servers answer on the thread that counts words.
 */
@NullMarked
package io.evenkeel.placement.report;

import org.jspecify.annotations.NullMarked;
