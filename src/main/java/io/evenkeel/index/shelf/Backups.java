package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Fold;
import io.evenkeel.index.segment.LiveSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one delta's listings in small bases, so that a restart need not index them again. Until
 * then nothing reads them. Confined to the shelf's thread.
 */
final class Backups {
  private static final int LISTINGS_EACH = 1024;

  /** A file, and the delta's slot for each of its own. */
  private record Backup(Path file, int[] deltaSlots) {}

  private final List<Backup> written = new ArrayList<>();
  private @Nullable FoldJob running;

  /** The slots below this one are in the files, or are dead. */
  private int writtenSlots;

  private int startedSlots;

  /** Starts the next one, if enough listings have come. */
  void startIfDue(LiveSegment delta, BaseFolder folder, Runnable whenDone) {
    if (running == null && delta.segment().size() - startedSlots >= LISTINGS_EACH) {
      List<LiveSegment> rest = List.of(unsaved(delta));
      if (rest.getFirst().liveCount() > 0 && folder.hasRoomToFold(rest)) {
        running = new FoldJob(rest, folder.newFile(), false, whenDone);
        startedSlots = delta.segment().size();
      }
    }
  }

  boolean isRunning() {
    return running != null;
  }

  /** Returns whether there is a new file. */
  boolean finishIfDone() throws IOException {
    FoldJob job = running;
    if (job == null || !job.isDone()) {
      return false;
    }

    running = null;
    Fold fold = job.await();
    int[] slots = IntStream.range(0, fold.base().size()).map(fold.seating()::sourceSlot).toArray();
    written.add(new Backup(fold.base().path(), slots));
    fold.base().release();
    writtenSlots = startedSlots;
    return true;
  }

  /** The delta's listings that are in no file. */
  LiveSegment unsaved(LiveSegment delta) {
    return delta.from(writtenSlots);
  }

  /** Adds each file's live slots as a bitmap, by its name. */
  void describe(LiveSegment delta, Map<String, long[]> bitmaps) {
    for (Backup backup : written) {
      long[] bitmap = new long[Math.ceilDiv(backup.deltaSlots.length, Long.SIZE)];
      for (int slot = 0; slot < backup.deltaSlots.length; slot++) {
        bitmap[slot >>> 6] |= (long) delta.slots().has(backup.deltaSlots[slot]) << slot;
      }
      bitmaps.put(backup.file.getFileName().toString(), bitmap);
    }
  }

  /** Waits until the delta is read no more. The finished files stay. */
  void stop() {
    if (running != null) {
      running.abandon();
      running = null;
    }
  }

  void delete() {
    written.forEach(backup -> IOUtils.deleteFilesIgnoringExceptions(backup.file));
  }
}
