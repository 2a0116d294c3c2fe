/**
 * What a hit shows of its listing: the filtered source, and highlighted fragments.
 *
 * <p>{@link SourceFilter} and {@link Highlighter} are immutable.
 */
@NullMarked
package io.evenkeel.query.render;

import org.jspecify.annotations.NullMarked;
