package io.evenkeel.map;

import io.evenkeel.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few servers' addresses in a router's folder, one a line, so that it can restart while the
 * coordinators are down. The file is only a hint: it may be missing, old or written by hand.
 */
final class SeedFile {
  private static final Logger LOG = LoggerFactory.getLogger(SeedFile.class);
  private static final int SEEDS = 32;

  private final Path folder;
  private final Path file;
  private ClusterMap seen = ClusterMap.EMPTY;
  private List<String> saved = List.of();

  SeedFile(Path folder) {
    this.folder = folder;
    file = folder.resolve("servers.txt");
  }

  List<Address> read() {
    try {
      return Files.readAllLines(file).stream().map(Address::parse).toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Ignoring {}: {}", file, e.toString());
      return List.of();
    }
  }

  /** Rewrites the file if the map calls for other seeds. */
  void update(ClusterMap map) {
    boolean serversChanged = !map.serversChangedSince(seen).isEmpty();
    seen = map;
    List<String> seeds = serversChanged ? seedsOf(map) : saved;
    if (seeds.equals(saved)) {
      return;
    }
    try {
      Files.createDirectories(folder);
      Path fresh = Files.write(file.resolveSibling(file.getFileName() + ".new"), seeds);
      Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
      saved = seeds;
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private static List<String> seedsOf(ClusterMap map) {
    List<ServerInfo> servers =
        map.servers().stream().filter(server -> server.state() != ServerInfo.State.GONE).toList();
    int count = Math.min(SEEDS, servers.size());
    return IntStream.range(0, count)
        .mapToObj(i -> servers.get(i * servers.size() / count).address().toString())
        .toList();
  }
}
