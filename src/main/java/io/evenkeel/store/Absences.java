package io.evenkeel.store;

import java.util.function.Predicate;

/**
 * The ids that a damaged copy is known to have lacked in some state. Earlier releases forgot
 * tombstones, so this is all that tells an old row of a deleted listing from a live one.
 *
 * @param lacks false for an id whose key may have been lost
 */
record Absences(GroupState state, Predicate<Listing> lacks) {
  /** The listing, or a tombstone in its place if it was written before that state and is absent. */
  Listing correct(Listing found) {
    boolean deleted =
        !found.deleted()
            && found.term() <= state.applied().epoch()
            && found.seqNo() < state.marks().nextSeqNo(found.indexId())
            && lacks.test(found);
    return deleted ? found.asTombstone() : found;
  }
}
