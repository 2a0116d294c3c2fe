package io.evenkeel.rest.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapSource;
import io.evenkeel.replication.Condition.NoIndex;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where writes to each name went before, as this router saw it, for as long as a request can run.
 * Thread-safe.
 */
public final class Meanings {
  /** Past so many in all, the oldest go before their time. */
  private static final int MOST_KEPT = 50_000;

  /**
   * A meaning that a name has lost.
   *
   * @param indexId {@link NoIndex#INDEX_ID} if writes to the name had no index
   * @param wiped whether the index may have been deleted while it had the name, and not in a swap
   */
  public record Former(long indexId, boolean wiped) {
    private static final Former NONE = new Former(NoIndex.INDEX_ID, false);
  }

  /** The meanings that a name has lost, up to that version of the map. */
  public record Past(List<Former> formers, long version) {}

  /** A change to the indexes, until its definitions have been parsed. */
  private record Step(ClusterMap before, ClusterMap after, long atNanos) {}

  /** What each name lost in a step. One that is not listed lost {@code others}. */
  private record Change(
      long version, long atNanos, Map<String, List<Former>> lost, List<Former> others) {
    int size() {
      return 1 + lost.size() + others.size();
    }
  }

  private final MapSource maps;
  private final Clock clock;
  private final Executor parser;

  /** The map's thread takes only this lock, and so never waits for a definition to be parsed. */
  private final Object seeing = new Object();

  private final Queue<Step> unparsed = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private volatile ClusterMap seen = ClusterMap.EMPTY;
  private volatile @Nullable Long lastStepNanos;
  private @Nullable Long forgottenNanos;
  private int kept;

  private Meanings(MapSource maps, Clock clock, Executor parser) {
    this.maps = maps;
    this.clock = clock;
    this.parser = parser;
  }

  public static Meanings follow(MapSource maps, Clock clock, Executor parser) {
    var meanings = new Meanings(maps, clock, parser);
    maps.subscribe(Runnable::run, meanings::see);
    return meanings;
  }

  /**
   * The meanings that the name has lost since that time, in versions after that one. It covers
   * every map that the caller has seen, and throws a 429 if some are forgotten.
   */
  public Past since(String name, long nanos, long afterVersion) {
    return mayHaveChangedSince(nanos)
        ? find(name, nanos, afterVersion)
        : new Past(List.of(), afterVersion);
  }

  /** If not, no name has lost a meaning since then. It takes no lock unless the map is new. */
  public boolean mayHaveChangedSince(long nanos) {
    see(maps.current()); // A map is current just before its subscribers hear of it.
    Long last = lastStepNanos;
    return last != null && last - nanos >= 0;
  }

  private synchronized Past find(String name, long nanos, long afterVersion) {
    parse();
    if (forgottenNanos != null && forgottenNanos - nanos >= 0) {
      throw ApiException.overloaded(
          "the request has waited while the indexes changed too often; the write was not applied");
    }
    List<Former> formers =
        changes.reversed().stream()
            .takeWhile(change -> change.version > afterVersion && change.atNanos - nanos >= 0)
            .flatMap(change -> change.lost.getOrDefault(name, change.others).stream())
            .distinct()
            .toList();
    return new Past(formers, changes.getLast().version);
  }

  private void see(ClusterMap next) {
    if (next.version() <= seen.version()) {
      return;
    }
    synchronized (seeing) {
      ClusterMap before = seen;
      if (next.version() <= before.version()) {
        return;
      }
      if (!next.indexes().equals(before.indexes())
          || !next.lineage().deleted().equals(before.lineage().deleted())) {
        long now = clock.nowNanos();
        unparsed.add(new Step(before, next, now));
        lastStepNanos = now;
        parser.execute(this::parse);
      }
      seen = next;
    }
  }

  private synchronized void parse() {
    for (Step step = unparsed.poll(); step != null; step = unparsed.poll()) {
      Change change = changeIn(step);
      while (!changes.isEmpty()
          && (kept > MOST_KEPT
              || step.atNanos - changes.getFirst().atNanos > Timing.LONGEST_REQUEST)) {
        Change oldest = changes.removeFirst();
        kept -= oldest.size();
        forgottenNanos = oldest.atNanos;
      }
      changes.add(change);
      kept += change.size();
    }
  }

  private static Change changeIn(Step step) {
    var before = new Catalog(step.before.indexes());
    var after = new Catalog(step.after.indexes());
    boolean skipped = step.after.version() > step.before.version() + 1;
    List<Former> suspects = skipped ? suspects(step, before, after) : List.of();
    var lost = new HashMap<String, List<Former>>();
    for (String name : Stream.concat(before.names().stream(), after.names().stream()).toList()) {
      OpenIndex was = before.toWrite(name);
      OpenIndex now = after.toWrite(name);
      boolean same = idOf(was) == idOf(now);
      if (skipped && same && now != null && (now.name().equals(name) || keptNames(now, before))) {
        lost.put(name, List.of());
      } else if (!same) {
        var former = new Former(idOf(was), was != null && isWiped(name, was, before, after));
        lost.put(name, Stream.concat(Stream.of(former), suspects.stream()).toList());
      }
    }
    return new Change(step.after.version(), step.atNanos, lost, suspects);
  }

  /** Whatever some name may have meant, and lost, in the versions that the router never had. */
  private static List<Former> suspects(Step step, Catalog before, Catalog after) {
    var suspects = new ArrayList<>(List.of(Former.NONE));
    after.all().stream()
        .filter(index -> !keptNames(index, before))
        .forEach(index -> suspects.add(new Former(index.id(), false)));
    Set<Lineage.Deleted> old = Set.copyOf(step.before.lineage().deleted());
    step.after.lineage().deleted().stream()
        .filter(index -> !old.contains(index))
        .forEach(index -> suspects.add(new Former(index.id(), true)));
    return suspects;
  }

  /** Whether every name that has led writes to the index since that catalog still does. */
  private static boolean keptNames(OpenIndex index, Catalog since) {
    OpenIndex earlier = since.index(index.id());
    IndexInfo info = index.info();
    return index.schema().oldestWritable(info.mappingVersion())
        <= (earlier == null ? 1 : earlier.info().mappingVersion());
  }

  /** In a swap, the change that deletes the index also gives its name to another, as an alias. */
  private static boolean isWiped(String name, OpenIndex was, Catalog before, Catalog after) {
    if (after.index(was.id()) != null) {
      return false;
    }
    OpenIndex heir = after.toWrite(name);
    if (heir == null || heir.name().equals(name) || heir.name().equals(was.name())) {
      return true;
    }
    OpenIndex earlier = before.index(heir.id());
    return earlier != null
        && earlier.schema().aliasOptions(name).equals(heir.schema().aliasOptions(name));
  }

  private static long idOf(@Nullable OpenIndex index) {
    return index == null ? NoIndex.INDEX_ID : index.id();
  }
}
