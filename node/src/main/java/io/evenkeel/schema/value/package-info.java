/**
 * Numbers, dates and places as users write them, in listings and in queries alike.
 *
 * <p>A bad value is an {@link java.lang.IllegalArgumentException} whose message is fit to show;
 * callers add where the value stood. All types are immutable and thread-safe.
 */
@NullMarked
package io.evenkeel.schema.value;

import org.jspecify.annotations.NullMarked;
