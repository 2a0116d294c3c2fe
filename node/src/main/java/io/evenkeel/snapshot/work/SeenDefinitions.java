package io.evenkeel.snapshot.work;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import io.evenkeel.snapshot.blob.Repository;
import io.evenkeel.store.KeptRevisions;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.Since;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's own {@link Timeline}, which it keeps in its record store once a repository has been
 * registered, since a log that is turned on later reaches back to the snapshots. Its clock is one
 * of those that date writes, and it runs whether or not a router does. Thread-safe.
 */
public final class SeenDefinitions {
  public static final int LEVEL = 16;

  /**
   * Asks for the revisions after one version of the map, once the server has another.
   *
   * @param withTexts if not, each text is replaced by its {@link #digest}
   */
  @Since(LEVEL)
  public record AskRevisions(long afterVersion, long version, boolean withTexts)
      implements NodeRequest<Revisions> {
    @Override
    public boolean bulky() {
      return withTexts;
    }
  }

  @Since(LEVEL)
  public record Revisions(List<Revision> all) {}

  private final KeptRevisions<Revision> kept;
  private final Address self;
  private final MapSource maps;
  private final Timeline timeline = new Timeline();
  private ClusterMap noted = ClusterMap.EMPTY;
  private long version;

  /** That of the last map in this run, or 0. */
  private long seenVersion;

  private SeenDefinitions(RecordStore store, Address self, MapSource maps) {
    this.self = self;
    this.maps = maps;
    kept =
        new KeptRevisions<>(
            store, Revision.class, each -> new long[] {each.mapVersion(), Hashes.of(each.key())});
    for (Revision each : kept.read()) {
      timeline.add(each);
      version = each.mapVersion();
    }
  }

  public static void serve(
      Calls calls, Loop loop, MapSource maps, RecordStore store, InstantSource time) {
    var seen = new SeenDefinitions(store, calls.self(), maps);
    maps.subscribe(loop, map -> seen.note(map, time.millis()));
    calls.serve(
        AskRevisions.class,
        loop,
        ask ->
            maps.atLeast(ask.version)
                .thenApply(
                    map -> {
                      seen.note(map, time.millis());
                      return seen.answer(ask);
                    }));
  }

  public static @Nullable String digest(@Nullable String text) {
    return text == null ? null : Long.toHexString(Hashes.of(text));
  }

  static boolean hasRepository(ClusterMap map) {
    return map.registry().keySet().stream().anyMatch(key -> key.startsWith(Repository.KEYS));
  }

  private synchronized void note(ClusterMap map, long nowMillis) {
    boolean late =
        seenVersion == 0 || maps.mayHearLate() || (map.version() > seenVersion + 1 && isAway(map));
    seenVersion = Math.max(seenVersion, map.version());
    if (map.version() > version && map.featureLevel() >= LEVEL && Timeline.mayDiffer(noted, map)) {
      var before = new LinkedHashSet<>(timeline.all());
      if (!before.isEmpty() || hasRepository(map)) {
        timeline.note(map, nowMillis);
        if (late) {
          timeline.markLate(map.version(), nowMillis);
        }
        timeline.trim(map);
      }
      kept.replace(before, new LinkedHashSet<>(timeline.all()));
      noted = map;
      version = map.version();
    }
  }

  private boolean isAway(ClusterMap map) {
    return map.servers().stream().noneMatch(each -> each.live() && each.address().equals(self));
  }

  private synchronized Revisions answer(AskRevisions ask) {
    return new Revisions(
        timeline
            .accountAfter(ask.afterVersion)
            .map(each -> ask.withTexts ? each : each.withText(digest(each.text())))
            .toList());
  }
}
