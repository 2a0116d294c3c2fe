package io.evenkeel.index.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.FieldTokens;
import io.evenkeel.store.Listing;
import java.util.Map;
import java.util.Objects;

/** Tells whether a slot holds what the record store does. */
public final class Identity {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Identity() {}

  /**
   * A hash of all that is indexed of a listing. It covers the source as well as the sequence
   * number, which a group uses again after its operator has declared the newest copies lost.
   */
  public static long stamp(Listing listing) {
    return HASHER
        .hashStream()
        .putLong(Objects.requireNonNull(listing.json()).checksum())
        .putString(listing.id())
        .putLong(listing.seqNo())
        .putLong(listing.term())
        .putInt(listing.mappingVersion())
        .putInt(listing.owner().server())
        .putInt(listing.owner().previous())
        .putLong(listing.owner().generation())
        .getAsLong();
  }

  /** A hash of a listing's values, whatever the order of its fields, numbers and nested objects. */
  public static long digest(AnalysedListing values) {
    long sum = 0;
    for (FieldTokens field : values.tokens()) {
      long order = field.isText() ? HASHER.hashBytesToLong(field.order()) : 0;
      sum +=
          HASHER.hashLongLongLongToLong(
              field.field().hashCode(), HASHER.hashBytesToLong(field.spellings()), order);
    }
    for (AnalysedListing.Numbers field : values.numbers()) {
      for (long value : field.values()) {
        sum += HASHER.hashLongLongToLong(field.field().hashCode(), value);
      }
    }
    for (Map.Entry<String, float[]> field : values.vectors().entrySet()) {
      sum +=
          HASHER.hashStream().putString(field.getKey()).putFloatArray(field.getValue()).getAsLong();
    }
    for (var objects : values.children().entrySet()) {
      for (AnalysedListing object : objects.getValue()) {
        sum += HASHER.hashLongLongToLong(objects.getKey().hashCode(), digest(object));
      }
    }
    return sum;
  }
}
