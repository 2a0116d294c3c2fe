package io.evenkeel.snapshot.work;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ChangeDate;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import io.evenkeel.store.KeptRevisions;
import io.evenkeel.store.RecordStore;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.Since;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A server's own {@link Timeline}, which it keeps in its record store once a repository has been
 * registered, since a log that is turned on later reaches back to the snapshots. A change takes its
 * time from the {@link ChangeDate}. If it has none, or this server skipped a change, it is marked
 * as late. Thread-safe.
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
  private final Timeline timeline = new Timeline();
  private ClusterMap noted = ClusterMap.EMPTY;
  private long version;

  /** The newest that it is known to have had, whether or not that changed a definition. */
  private long seenVersion;

  private SeenDefinitions(RecordStore store) {
    kept =
        new KeptRevisions<>(
            store, Revision.class, each -> new long[] {each.mapVersion(), Hashes.of(each.key())});
    for (Revision each : kept.read()) {
      timeline.add(each);
      version = each.mapVersion();
    }
    seenVersion = version;
  }

  public static void serve(
      Calls calls, Loop loop, MapSource maps, RecordStore store, InstantSource time) {
    var seen = new SeenDefinitions(store);
    maps.subscribe(loop, map -> seen.note(map, time.millis()));
    calls.serve(
        ChangeDate.AskTime.class,
        Runnable::run,
        _ -> completedFuture(new ChangeDate.Time(time.millis())));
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

  private synchronized void note(ClusterMap map, long nowMillis) {
    Optional<ChangeDate> date = ChangeDate.ofOnlyChangeSince(seenVersion, map);
    seenVersion = Math.max(seenVersion, map.version());
    if (map.version() > version && map.featureLevel() >= LEVEL && Timeline.mayDiffer(noted, map)) {
      var before = new LinkedHashSet<>(timeline.all());
      if (!before.isEmpty() || ChangeDate.hasRepository(map)) {
        timeline.note(map, nowMillis, date.map(ChangeDate::millis));
        timeline.trim(map);
      }
      kept.replace(before, new LinkedHashSet<>(timeline.all()));
      noted = map;
      version = map.version();
    }
  }

  private synchronized Revisions answer(AskRevisions ask) {
    return new Revisions(
        timeline
            .accountAfter(ask.afterVersion)
            .map(each -> ask.withTexts ? each : each.withText(digest(each.text())))
            .toList());
  }
}
