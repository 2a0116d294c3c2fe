package io.evenkeel.replication;

import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells its followers of one write or noop, beyond what is stored. With it the next
 * leader can supersede a late write, where it would otherwise have to refuse it.
 *
 * @param position that of its entry
 * @param before the id's stamps that it found
 * @param after those that it left
 * @param fields null unless it is an update
 * @param plain whether it replaced or deleted the listing, whatever it found
 * @param last whether no later request had dealt with the id
 */
public record Trace(
    long position,
    ListingId id,
    @Nullable Stamps before,
    Stamps after,
    @Nullable Fields fields,
    boolean plain,
    @Tag("creates") boolean last,
    Asked asked) {
  public static final int LEVEL = 17;

  /**
   * The traces of the entries in one message, of which none was committed when it was sent.
   *
   * @param clockNanos when that was, on the group's clock
   * @param sentAfterNanos the receiver's own clock had passed this by then
   */
  public record Sent(List<Trace> traces, long clockNanos, long sentAfterNanos) {}

  /** About what it takes in memory. */
  public long bytes() {
    return 300 + id.id().length() + (fields == null ? 0 : fields.bytes());
  }
}
