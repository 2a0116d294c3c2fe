package io.evenkeel.rest.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Rerun;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.Bytes;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Listing;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One try of a scoped user's write. Both the stored listing and the new one must be the user's, and
 * the hidden fields stay as they are. The leader applies it only on top of the version that was
 * judged here, or of one that would be judged alike.
 *
 * @param stored whole, or null if there is none
 */
record FencedWrite(Fence fence, String id, @Nullable Listing stored) {
  /** It is above the nanoseconds since 1970 until 2116. */
  private static final long HIGHEST_VERSION = 1L << 62;

  /**
   * Throws a 403 if the listing is another's, or the id can only be. Even a delete leaves a version
   * there.
   */
  static FencedWrite over(ReadResult read, Fence fence, String id, Condition condition) {
    checkVersion(condition, fence);
    Listing stored = ReadEndpoints.listing(read, id);
    if (stored == null ? !fence.admitsId(id) : !fence.admits(stored)) {
      throw fence.scope().refusal("may not write the id [" + id + "]");
    }
    return new FencedWrite(fence, id, stored);
  }

  /**
   * Throws a 403 for a version that would leave an id no room to rise. A tombstone keeps its
   * version for good, and the id may be another's.
   */
  private static void checkVersion(Condition condition, Fence fence) {
    long version =
        switch (condition) {
          case Condition.External external -> external.version();
          case Condition.Exported exported -> exported.version();
          default -> 0;
        };
    if (fence.hasFilter() && version > HIGHEST_VERSION) {
      throw fence
          .scope()
          .refusal("has a filter, and so may give no version above " + HIGHEST_VERSION);
    }
  }

  /** What the user's update starts from. */
  ReadResult shown() {
    return stored == null ? ReadResult.ABSENT : new ReadResult.Found(fence.withoutHidden(stored));
  }

  Condition.IfSeqNo basis() {
    return stored == null
        ? WriteOp.NO_LISTING
        : new Condition.IfSeqNo(stored.seqNo(), stored.term());
  }

  /**
   * A rerun that is safe on the whole of any later version, or null. Its script must keep to fields
   * that the fence {@linkplain Fence#ignores ignores}, and its result must equal the checked one in
   * all others. So that version equals it there too, and is the user's.
   */
  @Nullable Rerun confined(Rerun rerun, @Nullable Set<String> touched) {
    Rerun confined = rerun.confinedTo(fence::ignores);
    return confined.covers(touched) ? confined : null;
  }

  /** The source to store for the one that the user gave: with the stored hidden fields. */
  byte[] whole(byte[] given) {
    if (fence.hidden().isEmpty()) {
      return given;
    }
    byte[] before = stored == null ? null : requireNonNull(stored.source());
    if (stored != null && Arrays.equals(given, fence.withoutHidden(stored).source())) {
      return requireNonNull(before);
    }
    byte[] whole =
        Budget.run(
            Budget.For.LISTING,
            () -> {
              Budget.current().holdTree((long) given.length + (before == null ? 0 : before.length));
              ObjectNode listing = Json.parseObject(given);
              if (fence.hiding().isIn(listing)) {
                throw refusal("with a hidden field");
              }
              return before != null
                      && fence.hiding().carry(Json.parseObject(before), listing, this::unplaced)
                  ? StrictJson.bytes(listing)
                  : given;
            });
    return Bytes.of(whole).atMost(Limits.LISTING_BYTES, "the updated listing").toArray();
  }

  /** Checks the {@link #whole} of a given source against the mapping and the filter. */
  Schema.Checked check(Schema schema, byte[] given, byte[] whole) {
    Schema.Checked checked;
    try {
      checked = schema.check(whole);
    } catch (ApiException mayQuoteAHiddenValue) {
      var _ = schema.check(given);
      throw refusal("beside its hidden fields, which do not fit the mapping");
    }
    if (fence.hasFilter() && checked.newFields() != null) {
      throw refusal("with a field that is not mapped, since others share the mapping");
    } else if (!fence.admits(id, whole)) {
      throw refusal("so that it does not match the user's filter");
    }
    return checked;
  }

  private ApiException refusal(String how) {
    return fence.scope().refusal("may not write [" + id + "] " + how);
  }

  private ApiException unplaced(String path) {
    return refusal("with another [" + path + "], since that has hidden fields");
  }
}
