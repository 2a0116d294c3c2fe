/**
 * Aggregations as the router sees them: each reads its request, gives the plan that servers run,
 * and writes the merged result in OpenSearch's form.
 *
 * <p>The parser belongs to one thread. What it builds is immutable.
 */
@NullMarked
package io.evenkeel.query.aggs;

import org.jspecify.annotations.NullMarked;
