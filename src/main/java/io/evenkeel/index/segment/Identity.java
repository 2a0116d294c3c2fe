package io.evenkeel.index.segment;

import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.store.Listing;
import java.util.Objects;

/** Tells whether a slot holds what the record store does. */
public final class Identity {
  private Identity() {}

  /**
   * A hash of all that is indexed of a listing. It covers the source as well as the sequence
   * number, which a group uses again after its operator has declared the newest copies lost.
   */
  public static long stamp(Listing listing) {
    return Hashing.komihash5_0()
        .hashStream()
        .putByteArray(Objects.requireNonNull(listing.source()))
        .putString(listing.id())
        .putLong(listing.seqNo())
        .putLong(listing.term())
        .putInt(listing.mappingVersion())
        .putInt(listing.owner().server())
        .putInt(listing.owner().previous())
        .putLong(listing.owner().generation())
        .getAsLong();
  }
}
