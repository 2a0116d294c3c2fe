package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sums the {@link Demand} of those who send frames to a server or relay, and lets them cancel.
 * Thread-safe.
 *
 * <p>An asker's figure stands for as long as a frame that states it is here, and a moment more. So
 * the sum stays right in an overload, when frames are few and far apart.
 */
final class Askers {
  /** A relay waits for no asker that has been silent for this many frames. */
  private static final double EXPECTED_FRAMES = 3.5;

  private static final class Asker {
    Demand demand = Demand.NONE;
    int frames;
    long statedAtNanos;
    long endedAtNanos;
  }

  private final Clock clock;
  private final long heldNanos;
  private final Map<Address, Asker> askers = new HashMap<>();
  private final Map<Long, Deadline> deadlines = new HashMap<>();
  private Demand total = Demand.NONE;
  private long sweptAtNanos;

  Askers(Clock clock, Lane lane) {
    this.clock = clock;
    heldNanos = lane.demandWindow().toNanos();
    sweptAtNanos = clock.nowNanos();
  }

  /** Counts the frame's sender until its reply, which gets the load with the others' demand. */
  CompletableFuture<Reply> serve(
      Frame frame, Function<Deadline, CompletableFuture<Reply>> answer, Supplier<Load> load) {
    Deadline deadline = arrived(frame);
    return answer
        .apply(deadline)
        .whenComplete((_, _) -> ended(frame))
        .thenApply(
            reply ->
                reply.with(
                    load.get().plus(besides(frame)), clock.nowNanos() - deadline.arrivedNanos));
  }

  /** Tells whether the request was still here. */
  synchronized boolean cancel(long request) {
    Deadline deadline = deadlines.get(request);
    if (deadline != null) {
      deadline.cancel();
    }
    return deadline != null;
  }

  private synchronized Deadline arrived(Frame frame) {
    long now = clock.nowNanos();
    if (!frame.demand().equals(Demand.NONE)) {
      Asker asker = askers.computeIfAbsent(frame.sender(), _ -> new Asker());
      total = total.plus(frame.demand()).minus(asker.demand);
      asker.demand = frame.demand();
      asker.statedAtNanos = now;
      asker.frames++;
    }
    return deadlines.computeIfAbsent(
        frame.request(), _ -> new Deadline(now, now + frame.waitNanos()));
  }

  private synchronized void ended(Frame frame) {
    deadlines.remove(frame.request());
    Asker asker = askers.get(frame.sender());
    if (asker != null && !frame.demand().equals(Demand.NONE)) {
      asker.frames--;
      asker.endedAtNanos = clock.nowNanos();
    }
  }

  private synchronized Demand besides(Frame frame) {
    Demand all = total();
    Asker asker = askers.get(frame.sender());
    return asker == null ? all : all.minus(asker.demand);
  }

  synchronized Demand total() {
    long now = clock.nowNanos();
    if (now - sweptAtNanos > heldNanos / 4) {
      sweptAtNanos = now;
      askers.values().removeIf(each -> each.frames == 0 && now - each.endedAtNanos > heldNanos);
      total = askers.values().stream().map(each -> each.demand).reduce(Demand.NONE, Demand::plus);
    }
    return total;
  }

  /** How many have stated a demand in the last few ticks, as those do not who ask a spare. */
  synchronized int count(Tick tick) {
    long since = clock.nowNanos() - (long) (EXPECTED_FRAMES * tick.periodNanos());
    int count = 0;
    for (Asker each : askers.values()) {
      count += each.statedAtNanos - since > 0 ? 1 : 0;
    }
    return count;
  }
}
