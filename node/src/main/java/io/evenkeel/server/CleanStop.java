package io.evenkeel.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file in a store's folder, which proves that one run's last write came before its server was
 * declared lost. It names that run, so it proves nothing once another has kept a map in the store,
 * whatever its release. Without it {@link Leftovers} only sets more aside.
 */
final class CleanStop {
  private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);
  private static final String FILE = "CLEAN-STOP";
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private CleanStop() {}

  /** For a server that takes no more writes. It blocks. */
  static void noteIfConfirmed(
      Path store, Replica self, MapSource maps, CoordinatorClient coordinators) {
    if (Platform.orElse(isStillPresent(self, maps, coordinators), false, PATIENCE).join()) {
      note(store, self);
    }
  }

  /** Its own map proves nothing, as it may be cut off. Nor does one coordinator's. */
  static CompletableFuture<Boolean> isStillPresent(
      Replica self, MapSource maps, CoordinatorClient coordinators) {
    return coordinators
        .submit(Command.NOTHING)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Applied(long version)
                    ? maps.atLeast(version)
                        .thenApply(
                            map -> map.server(self.server()).state() != ServerInfo.State.GONE)
                    : completedFuture(false))
        .exceptionally(_ -> false);
  }

  static void note(Path store, Replica run) {
    try {
      DurableFiles.replace(store.resolve(FILE), contentsFor(run));
    } catch (IOException e) {
      LOG.info("This server cannot note its clean stop: {}", e.toString());
    }
  }

  /** Takes the run that the store's kept map names. */
  static boolean isNoted(Path store, Replica run) {
    try {
      return Arrays.equals(Files.readAllBytes(store.resolve(FILE)), contentsFor(run));
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] contentsFor(Replica run) {
    return (run.server() + " " + run.bootId() + "\n").getBytes(US_ASCII);
  }
}
