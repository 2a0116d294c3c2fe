/**
 * The {@code bench} command: loads a corpus over HTTP, searches it under writes, and checks the
 * answers. It knows an engine only by OpenSearch's REST API.
 *
 * <p>A <em>workload</em> is a mix of searches and a rate of writes. A <em>step</em> runs one at a
 * single rate for some seconds, and <em>holds</em> if it meets every limit. The <em>peak</em> is
 * the highest rate that holds. A <em>part</em> is one machine's share of a run. A
 * <em>rehearsal</em> warms up this process alone.
 *
 * <p>Records are immutable. Other classes are used from one thread unless they say otherwise.
 */
@NullMarked
package io.evenkeel.tools.bench;

import org.jspecify.annotations.NullMarked;
