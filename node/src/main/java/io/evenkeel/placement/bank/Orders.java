package io.evenkeel.placement.bank;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Waivers;
import io.evenkeel.wire.Since;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the steward has decided and seen, which every server is told.
 *
 * @param unlevelable the text of each word that no move can level
 * @param worstRatio that of the least level tracked word
 * @param moved the listings moved so far
 * @param pending those of the unlevelable words that are tracked and may yet be levelled
 * @param rising words that are not tracked yet, and that moves level as if they were
 */
public record Orders(
    List<Long> pinned,
    Map<Long, Aim> aims,
    Map<Long, String> unlevelable,
    float worstRatio,
    long moved,
    @Since(16) List<Long> pending,
    @Since(16) List<Long> rising,
    @Since(16) Waivers waivers) {
  public static final Orders NONE = new Orders(List.of(), Map.of(), Map.of(), 0, 0);

  public Orders {
    pending = requireNonNullElse(pending, List.of());
    rising = requireNonNullElse(rising, List.of());
    waivers = requireNonNullElse(waivers, Waivers.NONE);
  }

  /** With no word pending or rising. */
  public Orders(
      List<Long> pinned,
      Map<Long, Aim> aims,
      Map<Long, String> unlevelable,
      float worstRatio,
      long moved) {
    this(pinned, aims, unlevelable, worstRatio, moved, List.of(), List.of(), Waivers.NONE);
  }

  /** These orders, in which some words stay named as they were in the earlier ones. */
  Orders stillNaming(Orders earlier, LongPredicate stays) {
    var names = new HashMap<>(earlier.unlevelable);
    names.keySet().removeIf(word -> unlevelable.containsKey(word) || !stays.test(word));
    List<Long> allPending =
        Stream.concat(pending.stream(), earlier.pending.stream().filter(names::containsKey))
            .toList();
    names.putAll(unlevelable);
    return new Orders(
        pinned, aims, Map.copyOf(names), worstRatio, moved, allPending, rising, waivers);
  }

  /** Why the promise does not hold under these orders, or null. */
  @Nullable Lapse lapse() {
    Collection<Long> uneven = worstRatio > (float) Caps.PROMISE ? unlevelable.keySet() : pending;
    List<String> names =
        uneven.stream().flatMap(word -> Stream.ofNullable(unlevelable.get(word))).sorted().toList();
    return names.isEmpty() && !waivers.suspendPromise() ? null : new Lapse(List.of(), names);
  }
}
