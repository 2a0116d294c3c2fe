package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.store.ListingId;

/**
 * A request's place in the <b>line</b> for an id, while its router reads the listing for it or
 * holds it back. Later writes wait for it, since one that passed would make it late. Only speed and
 * the number of refusals rest on lines, so a reservation may be lost, and no wait is long.
 *
 * @param family the writes of one family need not wait for each other, unless it is {@link #ALONE}
 */
public record Reservation(long indexId, String id, Arrived request, long family) {
  public static final long ALONE = 0;

  /** Scripts that only add to numbers, which their leader runs again on what it finds. */
  public static final long ADDING = 1;

  /** One that is passed is superseded, or is ordered by its external version. */
  public static final long PLAIN = 2;

  /** One that is passed fails its condition, as it might have anyway. */
  private static final long CONDITIONAL = 3;

  /**
   * The updates of bulks. Each holds some ids while it waits for others, so two that waited for
   * each other could do so for good.
   */
  public static final long IN_BULK = 4;

  /** Whether a later write can make it late. One with an external version can make others late. */
  public static boolean isNeededBy(WriteOp op) {
    return op.arrival() != null
        && (op.arrival().yields() || op.condition() instanceof Condition.External);
  }

  /** That of a write which {@linkplain #isNeededBy needs} one. */
  public static Reservation of(WriteOp op) {
    Arrived request = requireNonNull(op.arrival()).request();
    return new Reservation(op.indexId(), op.id(), request, familyOf(op));
  }

  private static long familyOf(WriteOp op) {
    Fields fields = op.fields();
    if (fields != null) {
      return fields.onlyAdds() && op.rerun() != null ? ADDING : ALONE;
    }
    if (op.basis() != null) {
      return ALONE;
    }
    return op.isPlain() || op.condition() instanceof Condition.External ? PLAIN : CONDITIONAL;
  }

  public static boolean mayPass(long family, long other) {
    return family == other && family != ALONE;
  }

  public ListingId listing() {
    return new ListingId(indexId, id);
  }

  /** The time by which it stands in line, on its router's clock. */
  public long cameNanos() {
    return request.middleNanos();
  }
}
