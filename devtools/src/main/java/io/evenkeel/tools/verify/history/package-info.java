/**
 * What clients sent and got, and the checks on it. Nothing here talks to a cluster.
 *
 * <p>Each write to a listing carries a <i>revision</i>, counted from 1 by the one client that
 * writes it. Clients write so that a listing may only pass through its revisions in rising order,
 * which makes the check for linearizability one pass. Only in a raced block do several clients
 * write one listing. A <i>block</i> is a few such listings that share a word. A revision's
 * <i>shade</i> is another word, so edits move a listing in and out of a search. <i>Anchors</i> are
 * listings whose words never change, so a <i>census</i> of them has one right answer.
 *
 * <p>Times are microseconds since 1970, advanced by the recorder's monotonic clock. A history is
 * only ever compared with itself. {@link io.evenkeel.tools.verify.history.Recorder} is thread-safe,
 * events are immutable, and the rest is confined to one thread.
 */
@NullMarked
package io.evenkeel.tools.verify.history;

import org.jspecify.annotations.NullMarked;
