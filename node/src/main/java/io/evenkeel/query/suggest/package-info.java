/**
 * The suggesters. They are answered while a search is parsed: {@code term} from the published
 * statistics, and {@code completion} by preliminary searches.
 */
@NullMarked
package io.evenkeel.query.suggest;

import org.jspecify.annotations.NullMarked;
