/**
 * Builds a Lucene segment from many listings at once, for less than an {@code IndexWriter} spends.
 *
 * <p>The writer threads each token into its term's list as it comes, which costs several cache
 * misses a token. A <em>batch</em> only numbers the terms and logs the tokens, and <em>inverts</em>
 * the log with one counting sort. Analysis, all other fields and the files are still Lucene's.
 *
 * <p>Nothing here is thread-safe. A full batch is handed whole to the thread that writes it.
 */
@NullMarked
package io.evenkeel.index.batch;

import org.jspecify.annotations.NullMarked;
