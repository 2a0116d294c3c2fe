/**
 * What a hit shows of its listing: the filtered source, and highlighted fragments.
 *
 * <p>A {@link SourceFilter} is immutable. A {@link Highlighter} serves one search at a time.
 */
@NullMarked
package io.evenkeel.query.render;

import org.jspecify.annotations.NullMarked;
