package io.evenkeel.rest.snapshot;

import static io.evenkeel.snapshot.work.FormerDefinitions.hasEnded;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.work.FormerDefinitions;
import io.evenkeel.snapshot.work.FormerDefinitions.AskFormers;
import io.evenkeel.snapshot.work.FormerDefinitions.Former;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The definitions that indexes have had since the log's last round, as the servers remember them.
 * With them, a round is stored as several, so that each moment gets those of its time. Thread-safe.
 */
final class Definitions {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int SERVERS_AT_ONCE = 256;

  private final Calls calls;

  /** In order of their ends. */
  private final List<Former> formers = new ArrayList<>();

  private volatile ClusterMap learned = ClusterMap.EMPTY;

  Definitions(Calls calls) {
    this.calls = calls;
  }

  /** Asks about the changes up to that map, if there are any. Blocks, and may throw a 503. */
  void learn(ClusterMap map) {
    ClusterMap before = learned;
    if (map.featureLevel() < FormerDefinitions.LEVEL
        || (map.indexes().equals(before.indexes()) && map.lineage().equals(before.lineage()))) {
      return;
    }
    // A change took effect when the first server had it.
    Map<IndexInfo, Map.Entry<Address, Former>> first = new ConcurrentHashMap<>();
    var dates = new AskFormers(before.version(), map.version(), false);
    List<Boolean> answered =
        SideBySide.map(
            map.servers().stream().filter(ServerInfo::live).map(ServerInfo::address).toList(),
            SERVERS_AT_ONCE,
            server -> {
              Optional<List<Former>> reply = ask(server, dates);
              for (Former each : reply.orElse(List.of())) {
                first.merge(
                    each.index(),
                    Map.entry(server, each),
                    (one, other) ->
                        one.getValue().endMillis() <= other.getValue().endMillis() ? one : other);
              }
              return reply.isPresent();
            });
    if (!answered.contains(true)) {
      throw unanswered();
    }
    var texts = new HashMap<IndexInfo, IndexInfo>();
    var found = new ArrayList<Former>();
    first.forEach(
        (index, witness) -> {
          if (!texts.containsKey(index)) {
            ask(witness.getKey(), new AskFormers(before.version(), map.version(), true))
                .orElseThrow(Definitions::unanswered)
                .forEach(each -> texts.put(each.withoutText().index(), each.index()));
          }
          IndexInfo whole = texts.get(index);
          if (whole != null) {
            found.add(
                new Former(whole, witness.getValue().mapVersion(), witness.getValue().endMillis()));
          }
        });
    add(found, map);
  }

  private Optional<List<Former>> ask(Address server, AskFormers ask) {
    return calls
        .call(server, ask, TIMEOUT)
        .handle((reply, _) -> Optional.ofNullable(reply).map(FormerDefinitions.Formers::all))
        .join();
  }

  private static ApiException unanswered() {
    return ApiException.unanswered("the servers have not said when the indexes changed");
  }

  private synchronized void add(List<Former> found, ClusterMap map) {
    if (map.version() > learned.version()) {
      found.stream()
          .filter(each -> hasEnded(each.index(), map) && !hasEnded(each.index(), learned))
          .forEach(formers::add);
      formers.sort(Comparator.comparingLong(Former::endMillis));
      FormerDefinitions.trim(formers);
      learned = map;
    }
  }

  /**
   * Forgets an index's definitions until the one that the log has last. A server that was away
   * dates the end of an older one by its own return, and the others may have forgotten the true
   * date.
   */
  synchronized void resumeFrom(Log.Part last) {
    formers.removeAll(
        newestFirst(last.index()).toList().reversed().stream()
            .takeWhile(each -> !each.index().definition().equals(last.definition()))
            .toList());
  }

  synchronized void forgetUpTo(ClusterMap map) {
    formers.removeIf(each -> hasEnded(each.index(), map));
  }

  /** The definition with which an index was deleted, if that is known. */
  synchronized Optional<String> last(IndexId deleted) {
    return newestFirst(deleted).findFirst().map(each -> each.index().definition());
  }

  /** Cuts a round wherever a definition changed after that time. The first piece has the writes. */
  synchronized List<Log.Round> cut(List<Log.Part> round, long afterMillis) {
    List<Long> ends =
        round.stream()
            .flatMap(part -> newestFirst(part.index()))
            .map(Former::endMillis)
            .filter(end -> end > afterMillis)
            .distinct()
            .sorted()
            .toList();
    var rounds = new ArrayList<Log.Round>();
    List<Log.Part> rest = round;
    for (long end : ends) {
      rounds.add(new Log.Round(Lists.map(rest, part -> asOf(part, end - 1))));
      rest = Lists.map(round, Log.Part::withoutWrites);
    }
    rounds.add(new Log.Round(rest));
    return rounds;
  }

  private Log.Part asOf(Log.Part part, long millis) {
    List<Former> later =
        newestFirst(part.index()).takeWhile(each -> each.endMillis() > millis).toList();
    if (later.isEmpty()) {
      return part.isLast() ? part : part.until(millis, part.definition());
    }
    return part.until(millis, later.getLast().index().definition());
  }

  private Stream<Former> newestFirst(IndexId index) {
    return formers.stream()
        .filter(each -> IndexId.of(each.index()).equals(index))
        .sorted(Comparator.comparingInt(each -> -each.index().mappingVersion()));
  }
}
