package io.evenkeel.server;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.SetAside;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a server join before it has compared all its {@link Leftovers}, since a group that does not
 * answer may be waiting for it. Joining can replace any copy, so the comparison goes on from a
 * checkpoint of the store, in this run or a later one. It blocks, and is for one thread.
 */
final class OldCopies implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OldCopies.class);
  private static final String PREFIX = "uncompared-";
  private static final String FORKED = "-forked";
  private static final String NAME = PREFIX + "\\d+(" + FORKED + ")?";

  private record Checkpoint(RecordStore store, Leftovers leftovers) {}

  private final Path data;
  private final String clusterId;
  private final String name;
  private final Leftovers.Servers servers;
  private final Map<Path, Checkpoint> open = new HashMap<>();

  /** Takes the server's data folder and its name. */
  OldCopies(Path data, String clusterId, String name, Leftovers.Servers servers) {
    this.data = data;
    this.clusterId = clusterId;
    this.name = name;
    this.servers = servers;
  }

  /** Returns once the store's copies may be replaced. */
  void compareOrKeep(RecordStore store, ClusterMap map) {
    ClusterMap kept = new KeptMap(store).read(name);
    Path records = data.resolve(ServerNode.RECORDS);
    if (MapMerger.disowns(map, kept, name)) {
      LOG.error(
          "This server's fork of the map was declared lost. Its catalog is in the data folder's {}",
          SetAside.writeCatalog(SetAside.in(data), kept));
      keepAsFork(store);
      // Both sides have given the same places in their logs to different entries.
      new KeptMap(store).startOver(name, map);
    } else if (!leftoversOf(store, records).compare(map)) {
      Path folder = keep(store, PREFIX + kept.version());
      cleanlyStopped(store, records).ifPresent(run -> CleanStop.note(folder, run));
    }
  }

  /** Takes a store and its folder. */
  private Leftovers leftoversOf(RecordStore store, Path folder) {
    Trust trust =
        folder.toString().endsWith(FORKED)
            ? Trust.NONE
            : cleanlyStopped(store, folder).isPresent() ? Trust.FULL : Trust.ONLY_IF_NEWER;
    return new Leftovers(store, data, name, servers, trust);
  }

  private Optional<Replica> cleanlyStopped(RecordStore store, Path folder) {
    return Optional.ofNullable(new KeptMap(store).read(name).serverNamed(name))
        .map(ServerInfo::replica)
        .filter(run -> CleanStop.isNoted(folder, run));
  }

  /** Has the store's present listings compared by their content, in this run or a later one. */
  void keepAsFork(RecordStore store) {
    keep(store, PREFIX + new KeptMap(store).read(name).version() + FORKED);
  }

  private Path keep(RecordStore store, String folderName) {
    Path folder = home().resolve(folderName);
    if (Files.notExists(folder)) {
      store.checkpoint(folder);
    }
    LOG.warn("This server keeps its old copies in {} until their groups answer", folder);
    return folder;
  }

  /**
   * A checkpoint needs no room where it can link to the store's files. It is best kept outside the
   * store's folder, which is moved when it is damaged.
   */
  private Path home() {
    Path records = data.resolve(ServerNode.RECORDS);
    Path link = data.resolve(PREFIX + "link");
    try {
      Files.deleteIfExists(link);
      Files.delete(Files.createLink(link, records.resolve("CURRENT")));
      return data;
    } catch (IOException _) {
      return records;
    }
  }

  /** Compares what it can, and says whether no checkpoint is left. */
  boolean compareKept(ClusterMap map) {
    try {
      for (Path folder : folders()) {
        if (open.computeIfAbsent(folder, this::open).leftovers.compare(map)) {
          delete(folder);
        }
      }
      return open.isEmpty();
    } catch (IOException | StoreException e) {
      LOG.warn("This server cannot compare its old copies yet: {}", e.toString());
      close();
      return false;
    }
  }

  private List<Path> folders() throws IOException {
    var folders = new ArrayList<>(foldersIn(data, NAME));
    for (Path store : foldersIn(data, ServerNode.RECORDS + ".*")) {
      folders.addAll(foldersIn(store, NAME));
    }
    return folders;
  }

  private static List<Path> foldersIn(Path parent, String pattern) throws IOException {
    try (Stream<Path> all = Files.list(parent)) {
      return all.filter(each -> each.getFileName().toString().matches(pattern))
          .filter(Files::isDirectory)
          .toList();
    }
  }

  private Checkpoint open(Path folder) {
    RecordStore store = Rescue.openStore(folder, clusterId);
    try {
      return new Checkpoint(store, leftoversOf(store, folder));
    } catch (StoreException e) {
      store.close();
      throw e;
    }
  }

  private void delete(Path folder) throws IOException {
    requireNonNull(open.remove(folder)).store.close();
    DurableFiles.deleteFolder(folder, folder.resolveSibling(PREFIX + "spent"));
  }

  @Override
  public void close() {
    open.values().forEach(each -> each.store.close());
    open.clear();
  }
}
