package io.evenkeel.snapshot.work;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.wire.Since;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;

/**
 * A server's memory of the definitions that indexes had, and of when each ended. Its clock is one
 * of those that date writes, and it runs whether or not a router does. Thread-safe.
 */
public final class FormerDefinitions {
  public static final int LEVEL = 16;

  private static final int MOST_KEPT = 1_000;
  private static final int MOST_CHARS = 4 << 20;

  /** An index as it was before that version of the map, which the server first had at that time. */
  public record Former(IndexInfo index, long mapVersion, long endMillis) {
    public Former withoutText() {
      return new Former(
          new IndexInfo(
              index.id(), index.name(), "", index.mappingVersion(), index.createdMillis()),
          mapVersion,
          endMillis);
    }
  }

  /** Asks for those that ended after one version of the map, once the server has another. */
  @Since(LEVEL)
  public record AskFormers(long afterVersion, long version, boolean withTexts)
      implements NodeRequest<Formers> {
    @Override
    public boolean bulky() {
      return withTexts;
    }
  }

  @Since(LEVEL)
  public record Formers(List<Former> all) {}

  private final List<Former> kept = new ArrayList<>();
  private List<IndexInfo> indexes = List.of();
  private long version;

  private FormerDefinitions() {}

  public static void serve(Calls calls, Loop loop, MapSource maps, InstantSource time) {
    var memory = new FormerDefinitions();
    maps.subscribe(loop, map -> memory.note(map, time.millis()));
    calls.serve(
        AskFormers.class,
        loop,
        ask ->
            maps.atLeast(ask.version)
                .thenApply(
                    map -> {
                      memory.note(map, time.millis());
                      return memory.answer(ask);
                    }));
  }

  /** Whether the index has been redefined or deleted by that map. */
  public static boolean hasEnded(IndexInfo index, ClusterMap map) {
    IndexInfo now = map.index(index.id());
    return now == null ? map.hasDeleted(index.id()) : now.mappingVersion() > index.mappingVersion();
  }

  /** Drops the first of them while they take too much memory. */
  public static void trim(List<Former> formers) {
    long chars = formers.stream().mapToLong(each -> each.index.definition().length()).sum();
    while (formers.size() > MOST_KEPT || chars > MOST_CHARS) {
      chars -= formers.removeFirst().index.definition().length();
    }
  }

  private synchronized void note(ClusterMap map, long nowMillis) {
    if (map.version() > version && !map.indexes().equals(indexes)) {
      if (Shipper.isNeededBy(map)) {
        indexes.stream()
            .filter(index -> hasEnded(index, map))
            .forEach(index -> kept.add(new Former(index, map.version(), nowMillis)));
        trim(kept);
      } else {
        kept.clear();
      }
      indexes = map.indexes();
      version = map.version();
    }
  }

  private synchronized Formers answer(AskFormers ask) {
    return new Formers(
        kept.stream()
            .filter(each -> each.mapVersion > ask.afterVersion)
            .map(each -> ask.withTexts ? each : each.withoutText())
            .toList());
  }
}
