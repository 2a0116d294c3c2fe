package io.evenkeel.backup;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.NotedFiles;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.work.Witness;
import io.evenkeel.snapshot.work.Witness.Past;
import io.evenkeel.snapshot.work.Witness.Testimony;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers and the coordinators, who note the time of each file of a {@link Branch} before it is
 * written. The coordinators prove that the cluster has a branch's history if they know its newest
 * file. A server proves it only for the copies of groups in which it had every write then, and has
 * yet. Every method blocks, and throws a 503 if too few answer.
 *
 * @param history the end of the map's when these were called. They never cross a fork from there,
 *     so a file is announced only to the side that knew the one before
 */
record BranchWitnesses(
    RouterMap coordination, Calls calls, CatalogHistory.@Nullable Point history) {
  private static final Logger LOG = LoggerFactory.getLogger(BranchWitnesses.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** After this a file goes ahead on the servers' notes alone, and the coordinators take none. */
  private static final Duration COORDINATORS_PATIENCE = Duration.ofSeconds(2);

  /** A round of the log waits this long to hear which labels the disks have. */
  private static final Duration DISKS_PATIENCE = Duration.ofSeconds(1);

  /** The rest note it a moment later. One more would wait for a silent server of three. */
  private static final int SERVERS_AWAITED = 2;

  private ClusterMap map() {
    ClusterMap map = coordination.map();
    if (!CatalogHistory.includes(map, history)) {
      throw ApiException.unanswered("this router has just taken another history of the map");
    }
    return map;
  }

  /** Has them note a file of that time. Call it before the file is written. */
  void announce(Branch branch, long millis) {
    announce(branch, millis, branch);
  }

  /** The same for a file whose label may be older than the one that the cluster has joined. */
  void announce(Branch branch, long millis, Branch joined) {
    if (branch.equals(Branch.UNLABELLED)) {
      return;
    }
    if (ask(
            map(),
            Group::holders,
            held -> new Witness.NoteFile(branch.label(), millis, held, !branch.equals(joined)),
            heard -> heard.size() >= SERVERS_AWAITED)
        .isEmpty()) {
      throw unanswered();
    }
    if (map().featureLevel() >= NotedFiles.LEVEL && coordination.isCoordinated()) {
      // A note that came later could reach disks that were put back meanwhile.
      long endNanos = Platform.nanoTime() + COORDINATORS_PATIENCE.toNanos();
      Permit inTime =
          () ->
              Platform.nanoTime() - endNanos < 0
                      && CatalogHistory.includes(coordination.map(), history)
                  ? Permit.State.HOLDS
                  : Permit.State.ENDED;
      try {
        var _ = coordination.submit(new Command.NoteFile(branch.label(), millis), inTime);
      } catch (ApiException e) {
        LOG.debug("The coordinators have not noted a file", e);
      }
    }
  }

  boolean know(Branch branch, long fileMillis) {
    return wentBackTo(branch, fileMillis).isEmpty();
  }

  /** If they lack the branch's file of that time, gives the newest that every group knows. */
  OptionalLong wentBackTo(Branch branch, long fileMillis) {
    if (branch.equals(Branch.UNLABELLED)) {
      return OptionalLong.empty();
    }
    ClusterMap map = map();
    Map<Integer, Testimony> heard = ask(map, branch, some -> newest(some, map) >= fileMillis);
    if (newest(heard, map) >= fileMillis) {
      return OptionalLong.empty();
    }
    // While a group is down, the coordinators may be about to hear that its disks went back.
    if (heard.size() < map.servers().stream().filter(ServerInfo::live).count()
        || map.groups().stream().anyMatch(group -> map.serving(group).isEmpty())) {
      throw unanswered();
    }
    if (map.featureLevel() >= NotedFiles.LEVEL && coordinatorsKnow(branch, fileMillis)) {
      return OptionalLong.empty();
    }
    // A member that is catching up will either be in sync with its note, or lose that with its
    // copy.
    if (map.featureLevel() >= Witness.LEVEL && newest(heard, map, Group::members) >= fileMillis) {
      throw unanswered();
    }
    return OptionalLong.of(newest(heard, map));
  }

  private boolean coordinatorsKnow(Branch branch, long fileMillis) {
    Optional<Outcome.Rejected> refusal;
    try {
      refusal =
          coordination.submit(new Command.RequireFile(branch.label(), fileMillis), Permit.ALWAYS);
    } catch (ApiException _) {
      throw unanswered();
    }
    if (refusal.filter(each -> each.reason() != Outcome.Reason.NOT_FOUND).isPresent()) {
      throw unanswered();
    }
    return refusal.isEmpty();
  }

  private static long newest(Map<Integer, Testimony> heard, ClusterMap map) {
    return newest(heard, map, _ -> List.of());
  }

  private static long newest(
      Map<Integer, Testimony> heard, ClusterMap map, Function<Group, List<Integer>> others) {
    return map.groups().stream()
        .mapToLong(group -> newest(heard, group, with(others, group)))
        .min()
        .orElse(0);
  }

  private static Stream<Integer> with(Function<Group, List<Integer>> others, Group group) {
    return Stream.concat(group.inSyncServers().stream(), others.apply(group).stream()).distinct();
  }

  private static long newest(Map<Integer, Testimony> heard, Group group, Stream<Integer> servers) {
    return servers
        .map(heard::get)
        .filter(Objects::nonNull)
        .mapToLong(each -> each.millisFor(group.id()))
        .max()
        .orElse(0);
  }

  /** Whether a server has noted a file under that label since it started. A copy's have not. */
  boolean haveWritten(Branch branch) {
    Predicate<Map<Integer, Testimony>> some =
        heard -> heard.values().stream().anyMatch(each -> each.livedMillis() > 0);
    ClusterMap map = map();
    // A silent server is not waited for. At worst the branch gets one more label.
    long awaited =
        Math.max(SERVERS_AWAITED, map.servers().stream().filter(ServerInfo::live).count() - 1);
    return some.test(ask(map, branch, some.or(heard -> heard.size() >= awaited)));
  }

  /**
   * Whether all but one of each group's members have run ever since they noted the file of that
   * time. A write takes two, so the cluster has then lost none since.
   */
  boolean haveRunSince(Branch branch, long fileMillis) {
    ClusterMap map = map();
    Predicate<Map<Integer, Testimony>> enough =
        heard ->
            map.groups().stream()
                .map(Group::members)
                .allMatch(
                    members ->
                        members.stream()
                                .map(heard::get)
                                .filter(each -> each != null && each.livedMillis() >= fileMillis)
                                .count()
                            >= Math.max(1, members.size() - 1));
    return enough.test(ask(map, branch, enough));
  }

  /**
   * Whether the label's files from that time on are another running cluster's: nobody has noted
   * one, though two servers {@linkplain io.evenkeel.store.FileNotes#ranBetween ran in that period}.
   * Old disks were not running while the history that they lack was made.
   */
  boolean ranBeside(Branch label, long fileMillis, long fromMillis, long untilMillis) {
    Collection<Past> heard = recall(label, fromMillis, untilMillis, fileMillis);
    return heard.stream().allMatch(each -> each.notedMillis() < fileMillis)
        && heard.stream().filter(Past::ran).count()
            >= Math.clamp(map().servers().size(), 1, SERVERS_AWAITED)
        // The two servers that had to note it may be gone or silent.
        && !coordinatorsKnow(label, fileMillis);
  }

  /** Whether servers have noted the label, and nobody its file of that time. */
  boolean missed(Branch label, long fileMillis) {
    long newest = notedMillis(label, fileMillis);
    return newest > 0 && newest < fileMillis && !coordinatorsKnow(label, fileMillis);
  }

  boolean haveNoted(Branch label) {
    return notedMillis(label, 1) > 0;
  }

  /** Whether no server that has noted the label has the very disk on which it did. */
  boolean areCopiedSince(Branch label) {
    Predicate<Past> original = each -> each.notedMillis() > 0 && !each.copied();
    Collection<Past> heard = recall(new Witness.AskPast(label.label(), 0, 0), original);
    return heard.stream().noneMatch(original) && heard.stream().anyMatch(Past::copied);
  }

  /** Those of the labels that each server has noted on its present disk, by those that answer. */
  Map<Integer, Witness.NotedHere> askDisks(List<String> labels) {
    return Map.copyOf(gather(map(), _ -> new Witness.AskDisk(labels), _ -> false, DISKS_PATIENCE));
  }

  private long notedMillis(Branch label, long enoughMillis) {
    return recall(label, 0, 0, enoughMillis).stream().mapToLong(Past::notedMillis).max().orElse(0);
  }

  /** Asks until some server has noted a file as new as that. */
  private Collection<Past> recall(
      Branch label, long fromMillis, long untilMillis, long enoughMillis) {
    return recall(
        new Witness.AskPast(label.label(), fromMillis, untilMillis),
        each -> each.notedMillis() >= enoughMillis);
  }

  private Collection<Past> recall(Witness.AskPast ask, Predicate<Past> enough) {
    ClusterMap map = map();
    if (map.featureLevel() < Witness.LEVEL) {
      return List.of();
    }
    Map<Integer, Past> heard =
        gather(map, _ -> ask, some -> some.values().stream().anyMatch(enough), TIMEOUT);
    if (heard.isEmpty()) {
      throw unanswered();
    }
    return List.copyOf(heard.values());
  }

  private Map<Integer, Testimony> ask(
      ClusterMap map, Branch branch, Predicate<Map<Integer, Testimony>> enough) {
    return ask(
        map, Group::members, held -> new Witness.AskNewestFile(branch.label(), held), enough);
  }

  /**
   * Asks every running server, and gives the answers by server as soon as they are enough.
   *
   * @param others those to ask about a group, besides its in-sync set
   */
  private Map<Integer, Testimony> ask(
      ClusterMap map,
      Function<Group, List<Integer>> others,
      Function<Witness.@Nullable Held, NodeRequest<Testimony>> request,
      Predicate<Map<Integer, Testimony>> enough) {
    var groups = new HashMap<Integer, List<Integer>>();
    for (Group group : map.groups()) {
      with(others, group)
          .forEach(id -> groups.computeIfAbsent(id, _ -> new ArrayList<>()).add(group.id()));
    }
    Function<ServerInfo, NodeRequest<Testimony>> requestTo =
        server ->
            request.apply(
                map.featureLevel() < Witness.LEVEL || !map.laidOut()
                    ? null
                    : new Witness.Held(groups.getOrDefault(server.id(), List.of()), map.ranges()));
    return gather(map, requestTo, enough, TIMEOUT);
  }

  private <R> Map<Integer, R> gather(
      ClusterMap map,
      Function<ServerInfo, NodeRequest<R>> requestTo,
      Predicate<Map<Integer, R>> enough,
      Duration timeout) {
    Map<Integer, R> heard = new ConcurrentHashMap<>();
    var over = new CompletableFuture<Boolean>();
    List<CompletableFuture<Boolean>> asked =
        map.servers().stream()
            .filter(ServerInfo::live)
            .map(
                server ->
                    calls
                        .call(server.address(), requestTo.apply(server), timeout)
                        .thenApply(
                            reply -> {
                              heard.put(server.id(), reply);
                              return !over.isDone() && enough.test(heard) && over.complete(true);
                            })
                        .exceptionally(_ -> false))
            .toList();
    var _ = Futures.all(asked).thenRun(() -> over.complete(true));
    var _ = over.join();
    return heard;
  }

  private static ApiException unanswered() {
    return ApiException.unanswered("too few nodes have said what they know of the repository");
  }
}
