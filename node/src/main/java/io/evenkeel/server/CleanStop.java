package io.evenkeel.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Platform;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file in a store's folder, which proves that the store's last write came before its
 * server was declared lost. Without it {@link Leftovers} only sets more aside. The methods block.
 */
final class CleanStop {
  private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);
  private static final String FILE = "CLEAN-STOP";
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private CleanStop() {}

  /** For a server that takes no more writes. Its own map proves nothing, as it may be cut off. */
  static void noteIfConfirmed(
      Path store, Replica self, MapSource maps, CoordinatorClient coordinators) {
    CompletableFuture<Boolean> present =
        coordinators
            .submit(Command.NOTHING)
            .thenCompose(
                outcome ->
                    outcome instanceof Outcome.Applied(long version)
                        ? maps.atLeast(version)
                            .thenApply(
                                map -> map.server(self.server()).state() != ServerInfo.State.GONE)
                        : completedFuture(false))
            .exceptionally(_ -> false);
    if (Platform.orElse(present, false, PATIENCE).join()) {
      note(store);
    }
  }

  static void note(Path store) {
    try {
      DurableFiles.replace(store.resolve(FILE), new byte[0]);
    } catch (IOException e) {
      LOG.info("This server cannot note its clean stop: {}", e.toString());
    }
  }

  static boolean isNoted(Path store) {
    return Files.exists(store.resolve(FILE));
  }

  /** Must return before the store takes another write. */
  static void forget(Path store) {
    try {
      if (Files.deleteIfExists(store.resolve(FILE))) {
        IOUtils.fsync(store, true);
      }
    } catch (IOException e) {
      throw new StoreException("it cannot delete " + store.resolve(FILE), e);
    }
  }
}
