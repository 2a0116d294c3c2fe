package io.evenkeel.index.kernel;

import io.evenkeel.index.facet.KnownCounts;
import io.evenkeel.index.rank.KnownOrder;
import io.evenkeel.index.segment.PackedSlots;
import io.evenkeel.query.plan.Plan;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one query comes to in all the slots of one base, dead ones too. None of that can ever
 * change, so it holds in every view. Thread-safe.
 */
final class KnownMatches {
  private static final int MOST_ORDERS = 3;

  /** What it takes besides its arrays, with its key and its place in the cache. */
  private static final int OWN_BYTES = 384;

  final PackedSlots slots;
  final KnownCounts counts;
  private final AtomicInteger bytes;
  private final Runnable onGrowth;
  private volatile KnownOrder[] orders = {};

  KnownMatches(PackedSlots slots, Runnable onGrowth) {
    this.slots = slots;
    this.onGrowth = onGrowth;
    bytes = new AtomicInteger(OWN_BYTES + slots.bytes());
    counts = new KnownCounts(slots, this::grow);
  }

  int bytes() {
    return bytes.get();
  }

  private void grow(int moreBytes) {
    bytes.addAndGet(moreBytes);
    onGrowth.run();
  }

  @Nullable KnownOrder order(Plan plan) {
    for (KnownOrder order : orders) {
      if (order.isThatOf(plan)) {
        return order;
      }
    }
    return null;
  }

  /** Whether it lacks the first so many in the plan's order, and has room for them. */
  boolean wants(Plan plan, int depth) {
    KnownOrder order = order(plan);
    return order == null ? orders.length < MOST_ORDERS : order.depth() < depth;
  }

  /** Takes the plan's order, in the place of a shorter one. */
  synchronized void add(Plan plan, KnownOrder order) {
    if (wants(plan, order.depth())) {
      KnownOrder shorter = order(plan);
      orders =
          Stream.concat(Arrays.stream(orders).filter(o -> !o.isThatOf(plan)), Stream.of(order))
              .toArray(KnownOrder[]::new);
      grow(bytesOf(order) - (shorter == null ? 0 : bytesOf(shorter)));
    }
  }

  private static int bytesOf(KnownOrder order) {
    return 128 * (1 + order.sort().size()) + (Integer.BYTES + Float.BYTES) * order.slots().length;
  }
}
