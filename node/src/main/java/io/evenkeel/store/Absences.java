package io.evenkeel.store;

import java.util.function.Predicate;

/**
 * The ids that a damaged copy is known to have lacked in some state. Earlier releases forgot
 * tombstones, so this is all that tells an old row of a deleted listing from a live one.
 *
 * @param slot where the copy had its rows
 * @param lacks given a listing's key in that slot. It is false for one that may have been lost
 */
public record Absences(GroupState state, int slot, Predicate<byte[]> lacks) {
  /** The listing, or a tombstone in its place if it was written before that state and is absent. */
  public Listing correct(Listing found) {
    boolean deleted =
        !found.deleted()
            && found.term() <= state.applied().epoch()
            && found.seqNo() < state.marks().nextSeqNo(found.indexId())
            && lacks.test(Keys.listing(slot, found.indexId(), found.hash(), found.id()));
    return deleted ? found.asTombstone() : found;
  }
}
