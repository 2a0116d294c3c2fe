package io.evenkeel.backup;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.SideBySide;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import io.evenkeel.snapshot.work.SeenDefinitions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Timeline} that the servers' accounts add up to. With it, a round is stored as several,
 * so that each moment gets the definitions of its time. Thread-safe.
 */
final class DefinitionHistory {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int SERVERS_AT_ONCE = 256;

  private final Calls calls;
  private final Timeline timeline = new Timeline();

  /** By server, the map up to which it has given its account. */
  private final Map<Integer, ClusterMap> told = new ConcurrentHashMap<>();

  DefinitionHistory(Calls calls) {
    this.calls = calls;
  }

  /** Asks about the changes up to that map, if there are any. Blocks, and may throw a 503. */
  void learn(ClusterMap map) {
    if (map.featureLevel() < SeenDefinitions.LEVEL) {
      return;
    }
    List<ServerInfo> behind =
        map.servers().stream().filter(server -> server.live() && !hasTold(server, map)).toList();
    List<Optional<List<Revision>>> outlines =
        SideBySide.map(behind, SERVERS_AT_ONCE, server -> ask(server, map, false));
    var texts = new HashMap<@Nullable String, @Nullable String>();
    for (int i = 0; i < behind.size(); i++) {
      ServerInfo server = behind.get(i);
      outlines.get(i).ifPresent(outline -> take(outline, server, map, texts));
    }
    if (map.servers().stream().noneMatch(server -> hasTold(server, map))) {
      throw unanswered();
    }
  }

  private ClusterMap toldBy(ServerInfo server) {
    return told.getOrDefault(server.id(), ClusterMap.EMPTY);
  }

  private boolean hasTold(ServerInfo server, ClusterMap map) {
    return !Timeline.mayDiffer(toldBy(server), map);
  }

  /** Adds a server's account, and fetches its texts unless they are among those, by digest. */
  private void take(
      List<Revision> outline,
      ServerInfo server,
      ClusterMap map,
      Map<@Nullable String, @Nullable String> texts) {
    List<Revision> account;
    if (outline.stream().allMatch(each -> texts.containsKey(each.text()))) {
      account = Lists.map(outline, each -> each.withText(texts.get(each.text())));
    } else {
      account = ask(server, map, true).orElseThrow(DefinitionHistory::unanswered);
      account.forEach(each -> texts.put(SeenDefinitions.digest(each.text()), each.text()));
    }
    synchronized (this) {
      timeline.addAccount(account);
      timeline.trim(map);
    }
    told.put(server.id(), map);
  }

  private Optional<List<Revision>> ask(ServerInfo server, ClusterMap map, boolean withTexts) {
    var ask = new SeenDefinitions.AskRevisions(toldBy(server).version(), map.version(), withTexts);
    return calls
        .call(server.address(), ask, TIMEOUT)
        .handle((reply, _) -> Optional.ofNullable(reply).map(SeenDefinitions.Revisions::all))
        .join();
  }

  private static ApiException unanswered() {
    return ApiException.unanswered("the servers have not said when the indexes changed");
  }

  /** Takes a round of that time as an account too, since the servers that gave it may be gone. */
  synchronized void wasShipped(Log.Part part, long millis) {
    if (timeline.forgottenUntil(Timeline.keyOf(part.index()), millis).isPresent()) {
      return; // The same text may have come back since.
    }
    revisionsOf(part.index()).stream()
        .filter(each -> part.definition().equals(each.text()))
        .findFirst()
        .ifPresent(first -> dateBack(first, millis));
  }

  /** Likewise for a snapshot, if the index still had its definition when the timeline began. */
  synchronized void wasStored(Manifest.Index stored, long millis) {
    revisionsOf(stored.id()).stream()
        .findFirst()
        .filter(first -> stored.definition().equals(first.text()))
        .filter(first -> timeline.forgottenUntil(first.key(), millis).isEmpty())
        .ifPresent(first -> dateBack(first, millis));
  }

  private void dateBack(Revision revision, long millis) {
    timeline.add(new Revision(revision.key(), revision.mapVersion(), millis, revision.text()));
  }

  /** The definition with which an index was deleted, if that is known. */
  synchronized Optional<String> last(IndexId deleted) {
    return definitionAt(deleted, Long.MAX_VALUE);
  }

  /** Those of templates, pipelines, pinned words and the holders of names. */
  synchronized List<Revision> global() {
    return timeline.all().stream().filter(Revision::isGlobal).toList();
  }

  /** The same for a log that has them up to that time, with a gap if later ones are forgotten. */
  synchronized List<Revision> globalFor(long shippedMillis) {
    return Stream.concat(global().stream(), StateGap.after(shippedMillis, timeline)).toList();
  }

  /** Cuts a round wherever a definition changed after that time. The first piece has the writes. */
  synchronized List<Log.Round> cut(List<Log.Part> round, long afterMillis) {
    List<Long> ends =
        round.stream()
            .flatMap(part -> changesOf(part.index(), afterMillis))
            .map(Revision::millis)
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

  private Stream<Revision> changesOf(IndexId index, long afterMillis) {
    boolean firstIsChange = timeline.unknownUntil(Timeline.keyOf(index), afterMillis).isPresent();
    return revisionsOf(index).stream().skip(firstIsChange ? 0 : 1);
  }

  private Log.Part asOf(Log.Part part, long millis) {
    OptionalLong known = timeline.unknownUntil(Timeline.keyOf(part.index()), millis);
    if (known.isPresent()) {
      return part.until(millis, Log.forgotten(known.getAsLong()));
    }
    if (revisionsOf(part.index()).stream().allMatch(each -> each.millis() <= millis)) {
      return part.isLast() ? part : part.until(millis, part.definition());
    }
    return part.until(millis, definitionAt(part.index(), millis).orElse(part.definition()));
  }

  /** The last that it had by that time, or else the first that is known. */
  private Optional<String> definitionAt(IndexId index, long millis) {
    return revisionsOf(index).stream()
        .filter(each -> each.text() != null)
        .reduce((earlier, later) -> later.millis() <= millis ? later : earlier)
        .map(Revision::text);
  }

  private Collection<Revision> revisionsOf(IndexId index) {
    return timeline.of(Timeline.keyOf(index));
  }
}
