package io.evenkeel.replication;

import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells its followers of one write or noop, beyond what is stored. With it the next
 * leader can supersede a late write, where it would otherwise have to refuse it.
 *
 * @param position that of its entry
 * @param before the id's stamps that it found
 * @param after those that it left
 * @param fields null if it concerned the whole listing
 * @param plain whether what it left there owes nothing to what it found
 * @param creates whether it is an update that found no listing
 */
public record Trace(
    long position,
    ListingId id,
    @Nullable Stamps before,
    Stamps after,
    @Nullable Fields fields,
    boolean plain,
    boolean creates,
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
