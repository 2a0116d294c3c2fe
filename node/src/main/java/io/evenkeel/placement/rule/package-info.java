/**
 * A group leader's decisions: where a new listing goes, and which listings should move.
 *
 * <p>A leader knows each neighbour's counts from its last <b>report</b>. Its own writes and moves
 * are <b>in flight</b> until a report includes them. These decisions are guesses, which bear on how
 * level the words are and never on the promise: {@code limits} keeps that.
 *
 * <p>Nothing here knows a network, a disk or a clock, so the simulator runs it unchanged. All of it
 * is guarded by the lock of the {@code Loads}.
 */
@NullMarked
package io.evenkeel.placement.rule;

import org.jspecify.annotations.NullMarked;
