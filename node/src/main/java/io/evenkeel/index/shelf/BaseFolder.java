package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Parallel;
import io.evenkeel.runtime.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one shelf. After a restart every whole file is opened, and the record store says
 * what in it still holds.
 */
final class BaseFolder {
  private static final Logger LOG = LoggerFactory.getLogger(BaseFolder.class);

  private final Path path;
  private final Layout layout;
  private final AtomicLong keptBytes = new AtomicLong();

  BaseFolder(Path path, Layout layout) {
    this.path = path;
    this.layout = layout;
  }

  /** That of the bases which are written here. */
  Layout layout() {
    return layout;
  }

  /** Opens each file that is whole, and deletes the rest. */
  List<Base> openAll() throws IOException {
    DurableFiles.createFolder(path);
    Map<Path, Base> bases = new ConcurrentSkipListMap<>();
    try (Stream<Path> files = Files.list(path)) {
      Parallel.forEach(files.sorted().toList(), file -> open(file, bases));
    } catch (IOException | RuntimeException e) {
      bases.values().forEach(Base::release);
      throw e;
    }
    return List.copyOf(bases.values());
  }

  private void open(Path file, Map<Path, Base> bases) throws IOException {
    long bytes = file.toFile().length();
    try {
      bases.put(file, Base.open(file, new Cancellation()));
      keptBytes.addAndGet(bytes);
    } catch (NoMemoryException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("{}; its listings will be indexed again", e.getMessage());
      IOUtils.rm(file);
      keptBytes.addAndGet(-bytes);
    }
  }

  /** The size of the files that {@link #openAll} opened, less that of those which it deleted. */
  long keptLessDeletedBytes() {
    return keptBytes.get();
  }

  boolean isLow() {
    return DiskSpace.of(path).level() != DiskSpace.Level.AMPLE;
  }

  boolean isFull() {
    return DiskSpace.of(path).level().isFull();
  }

  /** Whether the fold is sure to fit, unless something else takes the room. */
  boolean hasRoomToFold(List<LiveSegment> sources) {
    return DiskSpace.of(path)
        .has(2 * sources.stream().mapToLong(live -> live.segment().bytes()).sum());
  }

  /** Whether the new base is likely to fit in memory beside its sources, with room to spare. */
  static boolean fitsBeside(List<LiveSegment> sources) {
    return Base.fits(bytesOfFold(sources) * 5 / 4);
  }

  /** Whether it is likely to fit once they have gone. */
  static boolean fitsInPlaceOf(List<LiveSegment> sources) {
    return Base.fits(bytesOfFold(sources), freedBy(sources));
  }

  static long freedBy(List<LiveSegment> sources) {
    return sources.stream().mapToLong(live -> live.segment().bytesToFree()).sum();
  }

  private static long bytesOfFold(List<LiveSegment> sources) {
    return sources.stream()
        .mapToLong(
            live -> live.segment().bytes() * live.liveCount() / Math.max(1, live.segment().size()))
        .sum();
  }

  Path newFile() {
    return path.resolve(
        new UUID(Platform.random().nextLong(), Platform.random().nextLong()) + ".base");
  }
}
