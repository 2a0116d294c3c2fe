package io.evenkeel.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.evenkeel.snapshot.blob.Blobs;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The snapshots in one repository. One exists for as long as its start file does. */
public record Archive(Blobs blobs) {
  /**
   * What is known of a snapshot when it begins.
   *
   * @param metadata the user's, as JSON
   * @param bases the finished snapshots whose layers it may share
   */
  public record Start(
      long millis,
      List<IndexId> indexes,
      boolean globalState,
      String metadata,
      int ranges,
      List<SnapshotId> bases) {}

  /**
   * How a snapshot ended.
   *
   * @param manifest its file, or null if it failed
   * @param failure why it failed, or else the names of the indexes that it left out, with commas
   * @param added the part of {@code stored} that no earlier snapshot had
   */
  public record End(
      long millis, @Nullable String manifest, String failure, Size stored, Size added) {}

  /** The files of some layers. */
  public record Size(long files, long bytes) {
    public static final Size NONE = new Size(0, 0);

    static Size of(List<Layer> layers) {
      return new Size(
          layers.stream().mapToLong(Layer::files).sum(),
          layers.stream().mapToLong(Layer::storedBytes).sum());
    }
  }

  /**
   * A snapshot as it is listed. A file that it lacks is null, and so is one that has {@code
   * damage}.
   */
  public record Snapshot(
      SnapshotId id, @Nullable Start start, @Nullable End end, @Nullable String damage) {
    /** Why it cannot be restored, or null if nothing is known against it. */
    public @Nullable String problem() {
      if (damage != null || end == null) {
        return requireNonNullElse(damage, "it is unfinished");
      }
      return end.manifest == null ? "it failed: " + end.failure : null;
    }

    public boolean isHidden() {
      return id.name().equals(SnapshotId.SCRATCH);
    }

    public long startMillis() {
      return start == null ? 0 : start.millis;
    }

    /** The later of its start and its end, whatever the clocks did between. */
    public long lastMillis() {
      return Math.max(startMillis(), end == null ? 0 : end.millis);
    }

    public List<SnapshotId> bases() {
      return start == null ? List.of() : start.bases;
    }

    /** Those that it has, or is to have. */
    public List<IndexId> indexes() {
      return start == null
          ? List.of()
          : start.indexes.stream().filter(index -> !leftOut().contains(index.name())).toList();
    }

    /** The names of the indexes that were deleted while it was taken. */
    public List<String> leftOut() {
      return end == null || end.manifest == null || end.failure.isEmpty()
          ? List.of()
          : List.of(end.failure.split(",", -1));
    }
  }

  /** Templates and search pipelines as JSON, by their paths. */
  record Bodies(Map<String, String> byPath) {}

  /**
   * Ends the name of a manifest that has {@link Bodies}, in a file of its name and {@link #BESIDE}.
   * Earlier releases' sweeps keep such a file.
   */
  private static final String GLOBAL = ".global.manifest";

  private static final String BESIDE = ".bodies";

  static final ValueFormat<Bodies> BODIES = ValueFormat.of(Bodies.class);
  static final ValueFormat<Start> START = ValueFormat.of(Start.class);
  static final ValueFormat<End> END = ValueFormat.of(End.class);
  static final ValueFormat<Manifest> MANIFEST = ValueFormat.of(Manifest.class);

  /** These change whenever a snapshot begins, ends or is deleted. */
  public Set<String> recordFiles() {
    return blobs.list(SnapshotId.RECORDS).keySet();
  }

  public List<SnapshotId> ids() {
    return idsWithScratch().stream().filter(id -> !id.name().equals(SnapshotId.SCRATCH)).toList();
  }

  /** With the hidden ones: restores' scratch, which never ends, and sequels. */
  public List<SnapshotId> idsWithScratch() {
    return recordFiles().stream().flatMap(file -> SnapshotId.startedBy(file).stream()).toList();
  }

  /**
   * The hidden snapshots at which the logs of restored indexes begin, the oldest first. The bases
   * of each have deleted indexes of the same names, and it lasts while any of them does.
   */
  public List<Snapshot> sequels() {
    return read(
            idsWithScratch().stream().filter(id -> id.name().equals(SnapshotId.SCRATCH)).toList())
        .stream()
        .filter(each -> !each.bases().isEmpty())
        .toList();
  }

  /** Those of them that still exist, the oldest first. */
  public List<Snapshot> read(List<SnapshotId> ids) {
    return SideBySide.map(ids, SideBySide.REQUESTS, this::find).stream()
        .flatMap(Optional::stream)
        .sorted(Comparator.comparingLong(Snapshot::startMillis))
        .toList();
  }

  public Optional<Snapshot> find(SnapshotId id) {
    // In this order, since a deletion takes the start first.
    byte[] end = blobs.read(id.endFile());
    byte[] start = blobs.read(id.startFile());
    if (start == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new Snapshot(
              id,
              START.unpack(id.startFile(), start),
              end == null ? null : END.unpack(id.endFile(), end),
              null));
    } catch (Damage damage) {
      return Optional.of(new Snapshot(id, null, null, damage.reason()));
    }
  }

  /** For each index, the newest finished snapshot that has it. */
  public Map<IndexId, SnapshotId> newest() {
    var newest = new HashMap<IndexId, SnapshotId>();
    for (Snapshot each : read(idsWithScratch())) {
      if (each.problem() == null) {
        each.indexes().forEach(index -> newest.put(index, each.id));
      }
    }
    return newest;
  }

  public void begin(SnapshotId id, Start start) {
    START.write(blobs, id.startFile(), start);
  }

  /**
   * Stores the manifest, once every layer is found whole. It counts for nothing until it is
   * {@linkplain #finish named}.
   */
  public End store(SnapshotId id, Manifest manifest, Map<String, String> bodies, long nowMillis) {
    requireLayers(manifest);
    String file = id.folder() + SnapshotId.unique() + (bodies.isEmpty() ? ".manifest" : GLOBAL);
    if (!bodies.isEmpty()) {
      BODIES.write(blobs, file + BESIDE, new Bodies(bodies));
    }
    MANIFEST.write(blobs, file, manifest);
    return new End(
        nowMillis,
        file,
        "",
        Size.of(manifest.layers().toList()),
        Size.of(manifest.layers().filter(layer -> layer.name().startsWith(id.folder())).toList()));
  }

  /** The first end stands, since a sweep may have gone by it. A copy may have the same job. */
  public void finish(SnapshotId id, End end) {
    if (blobs.read(id.endFile(), 0, 1) == null) {
      END.write(blobs, id.endFile(), end);
    }
  }

  /** Throws {@link Damage} unless the snapshot exists and has succeeded. */
  public Manifest manifest(SnapshotId id) {
    return MANIFEST.read(blobs, manifestFile(id));
  }

  /**
   * Its templates and search pipelines by their paths, or a sequel's notes by index. Throws as
   * {@link #manifest} does.
   */
  public Map<String, String> bodies(SnapshotId id) {
    String file = manifestFile(id);
    return file.endsWith(GLOBAL) ? BODIES.read(blobs, file + BESIDE).byPath : Map.of();
  }

  private String manifestFile(SnapshotId id) {
    Snapshot snapshot = find(id).orElseThrow(() -> new Damage(id.name(), "has been deleted"));
    if (snapshot.problem() != null) {
      throw new Damage(id.name(), "is of no use: " + snapshot.problem());
    }
    return requireNonNull(requireNonNull(snapshot.end).manifest);
  }

  /**
   * Tells whether a layer's files were all there at this call, at their full size. It reads none.
   */
  public Predicate<Layer> wholeLayers() {
    var sizes = new HashMap<String, Long>();
    blobs
        .list(SnapshotId.DATA)
        .forEach((file, size) -> sizes.merge(Layer.nameOf(file), size, Long::sum));
    return layer -> sizes.getOrDefault(layer.name(), 0L) == layer.storedBytes();
  }

  public void requireLayers(Manifest manifest) {
    manifest
        .layers()
        .filter(wholeLayers().negate())
        .findFirst()
        .ifPresent(
            layer -> {
              throw new Damage(
                  layer.name() + ".*", "is damaged: a file is missing or has the wrong size");
            });
  }

  /** Its files stay until the next {@link Sweep}. */
  public void delete(SnapshotId id) {
    blobs.delete(id.startFile());
  }
}
