/**
 * The segment that takes new listings.
 *
 * <p>Its terms and bins are off the heap, laid out as a base's are and read by the same code. One
 * thread adds, and any may read a <em>view</em>, which shares its memory and ignores whatever was
 * added later.
 */
@NullMarked
package io.evenkeel.index.delta;

import org.jspecify.annotations.NullMarked;
