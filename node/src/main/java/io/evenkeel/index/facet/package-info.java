/** Works out a search's aggregations from its matches. Everything here belongs to one thread. */
@NullMarked
package io.evenkeel.index.facet;

import org.jspecify.annotations.NullMarked;
