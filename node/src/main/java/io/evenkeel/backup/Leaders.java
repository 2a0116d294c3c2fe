package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.SideBySide;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has each group's leader do its part of some work, through failures, changes of leader and splits.
 */
final class Leaders {
  /** One index's listings in a range. */
  record Part(IndexId index, HashRange range) {}

  /**
   * Does one server's parts, and gives each one's result as it goes. It throws if any is left
   * undone.
   */
  @FunctionalInterface
  interface Errand<R> {
    void run(Address server, List<Part> parts, BiConsumer<Part, R> done);
  }

  private Leaders() {}

  /** Returns each index's results in order of range, for parts that cover it exactly once. */
  static <R> Map<IndexId, List<R>> cover(
      Collection<IndexId> indexes, RouterMap coordination, Turn turn, Errand<R> errand) {
    List<Part> left = indexes.stream().map(index -> new Part(index, HashRange.ALL)).toList();
    Map<Part, R> done = new ConcurrentHashMap<>();
    while (!left.isEmpty()) {
      turn.require();
      ClusterMap map = coordination.map();
      List<Part> parts =
          left.stream()
              .flatMap(
                  part ->
                      part.range.cutBy(map.ranges()).stream()
                          .map(range -> new Part(part.index, range)))
              .toList();
      Map<Integer, List<Part>> byLeader =
          parts.stream()
              .collect(Collectors.groupingBy(part -> map.groupOf(part.range.first()).leader()));
      int total = done.size() + parts.size();
      var failure = new AtomicReference<@Nullable ApiException>();
      SideBySide.each(
          List.copyOf(byLeader.entrySet()),
          byLeader.size(),
          own -> {
            try {
              errand.run(
                  map.server(own.getKey()).address(),
                  own.getValue(),
                  (part, result) -> {
                    done.put(part, result);
                    turn.report(done.size(), total);
                  });
            } catch (RuntimeException e) {
              failure.set(Turn.passing(e));
            }
          });
      left = parts.stream().filter(part -> !done.containsKey(part)).toList();

      ApiException trouble = failure.get();
      if (trouble != null) {
        turn.pause(trouble);
      }
    }
    return done.entrySet().stream()
        .sorted(Comparator.comparing(each -> each.getKey().range, HashRange.ORDER))
        .collect(
            Collectors.groupingBy(
                each -> each.getKey().index,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }
}
