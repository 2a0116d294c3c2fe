/**
 * Keeps a changing set of listings in few segments.
 *
 * <p>A <em>shelf</em> is some bases and a delta. It belongs to the indexer's thread, and each of
 * its folds runs on a thread of its own.
 */
@NullMarked
package io.evenkeel.index.shelf;

import org.jspecify.annotations.NullMarked;
