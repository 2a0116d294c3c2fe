package io.evenkeel.vitals;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.SetAside;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a server says of its disk.
 *
 * @param folder that of its record store
 * @param hasSetAside whether it has listings that are {@link SetAside}
 * @param failure why it has no record store open, if it has none
 */
public record DiskReport(
    String server, String folder, DiskSpace space, boolean hasSetAside, @Nullable String failure) {
  /** Each look at the health takes this long while a server is frozen. */
  private static final Duration WAITING_TIMEOUT = Duration.ofMillis(500);

  private static final int MOST_ASKED_DIRECTLY = 64;

  /** Any running server answers this, though it may wait for its record store or to register. */
  public record AskWaiting() implements NodeRequest<DiskReport> {}

  public static DiskReport of(String server, Path records, @Nullable String failure) {
    Path folder = records.toAbsolutePath();
    DiskSpace space = DiskSpace.of(Files.exists(folder) ? folder : folder.resolveSibling(""));
    return new DiskReport(server, folder.toString(), space, SetAside.anyBeside(folder), failure);
  }

  /** A working server's report, if an operator should hear of it. Borrowed room counts as free. */
  public static List<DiskReport> notable(String server, Path records, long borrowedBytes) {
    DiskReport own = of(server, records, null);
    DiskSpace space = own.space.plus(borrowedBytes);
    return own.hasSetAside || space.level() != DiskSpace.Level.AMPLE
        ? List.of(new DiskReport(server, own.folder, space, own.hasSetAside, null))
        : List.of();
  }

  /** The names of the chosen servers that {@link #ofWaiting} leaves out. */
  public static Stream<String> unasked(ClusterMap map, Predicate<ServerInfo> chosen) {
    return servers(map, chosen).skip(MOST_ASKED_DIRECTLY).map(ServerInfo::name);
  }

  private static Stream<ServerInfo> servers(ClusterMap map, Predicate<ServerInfo> chosen) {
    return map.servers().stream()
        .filter(server -> server.state() != ServerInfo.State.GONE && chosen.test(server));
  }

  /** Those of the servers that say that they have ample room. */
  public static CompletableFuture<Set<Integer>> ample(
      Calls calls, ClusterMap map, Set<Integer> servers) {
    return ofWaiting(calls, map, each -> servers.contains(each.id()))
        .thenApply(
            reports ->
                reports.stream()
                    .filter(report -> report.space().level() == DiskSpace.Level.AMPLE)
                    .flatMap(report -> Stream.ofNullable(map.serverNamed(report.server())))
                    .map(ServerInfo::id)
                    .collect(Collectors.toSet()));
  }

  /** Asks the first few of the chosen servers whether they are running, and how their disks are. */
  public static CompletableFuture<List<DiskReport>> ofWaiting(
      Calls calls, ClusterMap map, Predicate<ServerInfo> chosen) {
    return Futures.all(
            servers(map, chosen)
                .limit(MOST_ASKED_DIRECTLY)
                .map(server -> calls.call(server.address(), new AskWaiting(), WAITING_TIMEOUT))
                .map(reply -> reply.handle((report, _) -> Stream.ofNullable(report).toList()))
                .toList())
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  /** Whether some group takes only deletes, if the named servers' disks or memory are so full. */
  public static boolean refusesGrowth(ClusterMap map, Map<String, Level> levels) {
    return levels.containsValue(Level.FULL)
        && map.groups().stream().anyMatch(group -> refuses(group, map, levels));
  }

  /** A group with ample room on two machines evicts its full members instead. */
  private static boolean refuses(Group group, ClusterMap map, Map<String, Level> levels) {
    Map<Level, List<Integer>> byLevel =
        map.serving(group).stream()
            .collect(
                Collectors.groupingBy(
                    id -> levels.getOrDefault(map.server(id).name(), Level.AMPLE)));
    return byLevel.containsKey(Level.FULL)
        && map.machinesOf(byLevel.getOrDefault(Level.AMPLE, List.of())) < 2;
  }
}
