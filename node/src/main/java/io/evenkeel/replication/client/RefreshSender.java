package io.evenkeel.replication.client;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.AwaitCheckpoint;
import io.evenkeel.replication.ClientMessage.AwaitSearchable;
import io.evenkeel.replication.ClientMessage.Searchable;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CallException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the in-sync members of every group to say when they can search what they have applied. A
 * write is applied at all of them before it is acknowledged, so no position needs to be named. A
 * member that has just joined is either in the map that the others reply with, or shows everything
 * before it first answers.
 */
final class RefreshSender {
  private static final Duration CHECK = Duration.ofMillis(200);

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;

  RefreshSender(Loop loop, Calls calls, MapSource maps) {
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
  }

  /**
   * Gives the names of the servers that are still in sync and have not answered in time.
   *
   * @param groups those whose members are waited for even while they cannot be reached
   */
  CompletableFuture<List<String>> await(
      Ranges ranges, Collection<Integer> groups, List<String> indexes) {
    var wait =
        new Wait<>(
            ranges, groups, new AwaitSearchable(indexes), Searchable::mapVersion, () -> false);
    loop.execute(wait::check);
    return wait.done;
  }

  /** See {@link io.evenkeel.replication.DocumentClient#checkpoint}. */
  CompletableFuture<Checkpoint> checkpoint(IndexInfo index) {
    Ranges ranges = maps.current().ranges();
    var replies = new CheckpointReplies(ranges, loop);
    var wait =
        new Wait<>(
            ranges,
            IntStream.range(0, ranges.count()).boxed().toList(),
            new AwaitCheckpoint(index.id(), index.name()),
            reply -> {
              replies.add(reply.groups());
              return reply.mapVersion();
            },
            replies::needNoMore);
    loop.execute(wait::check);
    return wait.done.thenApplyAsync(_ -> replies.checkpoint(maps.current()), loop);
  }

  private final class Wait<R> {
    final CompletableFuture<List<String>> done = new CompletableFuture<>();

    /** Those in which the groups were named. They may have split since. */
    private final Ranges ranges;

    private final Collection<Integer> groups;
    private final NodeRequest<R> request;

    /** Takes a reply, and gives the version of its server's map. */
    private final ToLongFunction<R> reader;

    private final BooleanSupplier enough;
    private final long deadlineNanos;
    private final Set<Integer> confirmed = new HashSet<>();
    private final Set<Integer> asked = new HashSet<>();
    private final Set<Integer> askedDirectly = new HashSet<>();
    private final Set<Integer> unreachable = new HashSet<>();
    private final Set<Integer> awaited = new TreeSet<>();
    private long newestMap;

    Wait(
        Ranges ranges,
        Collection<Integer> groups,
        NodeRequest<R> request,
        ToLongFunction<R> reader,
        BooleanSupplier enough) {
      this.ranges = ranges;
      this.groups = groups;
      this.request = request;
      this.reader = reader;
      this.enough = enough;
      deadlineNanos = loop.nowNanos() + Timing.REFRESH_DEADLINE.toNanos();
    }

    void check() {
      if (done.isDone()) {
        return;
      }
      ClusterMap map = maps.current();
      var missing = new TreeSet<Integer>();
      map.groups().forEach(group -> missing.addAll(group.inSyncServers()));
      missing.removeAll(confirmed);
      awaited.clear();
      missing.stream().filter(server -> !isDown(map.server(server))).forEach(awaited::add);
      groups.stream()
          .flatMap(group -> map.ranges().heirsOf(group, ranges.depth(group)).stream())
          .forEach(group -> awaited.addAll(map.group(group).inSyncServers()));
      awaited.removeAll(confirmed);
      if (((awaited.isEmpty() || enough.getAsBoolean()) && map.version() >= newestMap)
          || loop.nowNanos() - deadlineNanos >= 0) {
        done.complete(missing.stream().map(server -> map.server(server).name()).toList());
        return;
      }
      for (int server : awaited) {
        if (asked.add(server)) {
          ask(map.server(server));
        } else {
          calls.detector().watch(map.server(server).address());
        }
      }
      pingByDetours();
      loop.schedule(CHECK, this::check);
    }

    /** It is not, if only its link to this router is cut. */
    private boolean isDown(ServerInfo server) {
      return (unreachable.contains(server.id()) || calls.detector().isLost(server.address()))
          && !confirmed.isEmpty()
          && calls.detector().isDown(detourTo(server));
    }

    private void pingByDetours() {
      if (!confirmed.isEmpty()) {
        awaited.stream()
            .map(id -> maps.current().server(id))
            .filter(
                each -> unreachable.contains(each.id()) || calls.detector().isDown(each.address()))
            .forEach(each -> calls.detector().watch(detourTo(each)));
      }
    }

    /** One that has not answered is next asked through one that has, in case a link is cut. */
    private Address addressOf(ServerInfo server) {
      if (askedDirectly.add(server.id()) || confirmed.isEmpty()) {
        return server.address();
      }
      askedDirectly.remove(server.id());
      return detourTo(server);
    }

    private Address detourTo(ServerInfo server) {
      Address between = maps.current().server(confirmed.iterator().next()).address();
      return DetourNetwork.through(between, server.address());
    }

    private void ask(ServerInfo server) {
      calls
          .call(addressOf(server), request, Timing.REFRESH_DEADLINE.dividedBy(3))
          .whenCompleteAsync((reply, failure) -> answered(server, reply, failure), loop);
    }

    private void answered(ServerInfo server, @Nullable R reply, @Nullable Throwable failure) {
      asked.remove(server.id());
      if (failure instanceof CallException call && call.kind() == CallException.Kind.UNREACHABLE) {
        unreachable.add(server.id());
        pingByDetours();
      }
      if (reply == null) {
        return;
      }
      long mapVersion = reader.applyAsLong(reply);
      maps.heard(server.address(), mapVersion);
      newestMap = Math.max(newestMap, mapVersion);
      if (confirmed.add(server.id()) && awaited.remove(server.id()) && awaited.isEmpty()) {
        maps.atLeast(newestMap).thenRunAsync(this::check, loop);
      }
      pingByDetours();
    }
  }
}
