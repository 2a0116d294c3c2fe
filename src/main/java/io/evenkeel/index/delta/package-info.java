/**
 * The segment on the heap that takes new listings.
 *
 * <p>It is quick to add to and slow to search, so it is kept small. One thread adds, and any may
 * read a <em>view</em>, which shares its arrays and ignores whatever was added later.
 */
@NullMarked
package io.evenkeel.index.delta;

import org.jspecify.annotations.NullMarked;
