/**
 * Keeps one server's listings searchable.
 *
 * <p>The index is derived from the record store. It follows the store's changes, and a group is
 * <em>reconciled</em> with a scan whenever changes may have been missed. The halves of a split miss
 * none, and are only <em>audited</em>. Reconciling <em>rests</em> between slices while the machine
 * is busy.
 *
 * <p>A <em>snapshot</em> is the index as it was between two changes. A <em>view</em> is some shares
 * of a snapshot, as of one map version. A group's <em>floor</em> is the oldest placement generation
 * that a snapshot can answer. A view may be opened at a <em>cut</em>, and then leaves out the edits
 * after that position of each log, as far as {@code RecentEdits} has notes of them.
 *
 * <p>The packages below this one are, from the bottom up: {@code segment}, the form that searches
 * read; {@code delta} and {@code base}, its two kinds; {@code shelf}, which folds one into the
 * other; {@code lucene}, {@code match}, {@code rank} and {@code facet}, the parts of a search; and
 * {@code kernel}, which runs them.
 *
 * <p>The public types are thread-safe. One thread, the {@code Indexer}, decides all the writing.
 */
@NullMarked
package io.evenkeel.index;

import org.jspecify.annotations.NullMarked;
