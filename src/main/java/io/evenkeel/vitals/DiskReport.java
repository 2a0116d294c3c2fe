package io.evenkeel.vitals;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Request;
import io.evenkeel.store.SetAside;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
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
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Each look at the health takes this long while a server is frozen. */
  private static final Duration WAITING_TIMEOUT = Duration.ofMillis(500);

  private static final int MOST_ASKED_DIRECTLY = 64;

  /** Only a server that is running, and waits for its record store, answers this. */
  public record AskWaiting() implements Request<DiskReport> {}

  private record Ask() implements Question<Notable> {}

  private record Notable(List<DiskReport> reports) {
    Notable plus(Notable other) {
      return new Notable(Stream.concat(reports.stream(), other.reports.stream()).toList());
    }
  }

  public static DiskReport of(String server, Path records, @Nullable String failure) {
    Path folder = records.toAbsolutePath();
    DiskSpace space = DiskSpace.of(Files.exists(folder) ? folder : folder.resolveSibling(""));
    return new DiskReport(server, folder.toString(), space, SetAside.anyBeside(folder), failure);
  }

  /** Makes a working server answer. */
  public static void serve(Tree tree, Executor executor, String server, Path records) {
    tree.register(
        Ask.class,
        executor,
        _ -> {
          DiskReport own = of(server, records, null);
          boolean notable = own.hasSetAside || own.space.level() != DiskSpace.Level.AMPLE;
          return completedFuture(new Notable(notable ? List.of(own) : List.of()));
        },
        Notable::plus);
  }

  /** Those that an operator should hear of. It never fails. */
  public static CompletableFuture<List<DiskReport>> notable(
      Tree tree, Calls calls, ClusterMap map) {
    return tree.gather(new Ask(), TIMEOUT)
        .thenApply(all -> Objects.requireNonNullElse(all.answer(), new Notable(List.of())))
        .thenCombine(
            ofWaiting(calls, map, server -> !server.live()),
            (working, waiting) -> new Notable(waiting).plus(working).reports);
  }

  /** Asks the first few of the chosen servers whether they wait for their record stores. */
  static CompletableFuture<List<DiskReport>> ofWaiting(
      Calls calls, ClusterMap map, Predicate<ServerInfo> chosen) {
    return Futures.all(
            map.servers().stream()
                .filter(server -> server.state() != ServerInfo.State.GONE && chosen.test(server))
                .limit(MOST_ASKED_DIRECTLY)
                .map(server -> calls.call(server.address(), new AskWaiting(), WAITING_TIMEOUT))
                .map(reply -> reply.handle((report, _) -> Stream.ofNullable(report).toList()))
                .toList())
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }
}
