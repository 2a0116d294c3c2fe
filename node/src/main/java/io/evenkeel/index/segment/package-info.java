/**
 * The form in which searches read listings.
 *
 * <p>A <em>segment</em> numbers its listings from 0, and each number is a <em>slot</em>. A
 * <em>word</em> is 64 slots, the bits of one long, and a <em>run</em> is 64 words. A search goes
 * through a segment a run at a time, so that all its sets fit in the processor's nearest cache.
 *
 * <p>A slot is <em>live</em> until its listing is edited, moved or deleted, and <em>dead</em> from
 * then on. Its <em>role</em> is its group and owner, which decide which <em>selections</em> of
 * shares see it.
 *
 * <p>Segments, fields and live segments never change, and any thread may read them. Sets, postings
 * and buffers belong to one thread.
 */
@NullMarked
package io.evenkeel.index.segment;

import org.jspecify.annotations.NullMarked;
