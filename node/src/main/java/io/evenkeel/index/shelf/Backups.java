package io.evenkeel.index.shelf;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.segment.LiveSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one delta's listings in small bases, so that a restart need not index them again. Until
 * then nothing reads them. Confined to the shelf's thread.
 */
final class Backups {
  private final List<Path> written = new ArrayList<>();
  private @Nullable FoldJob running;

  /** The slots below this one are in the files, or are dead. */
  private int writtenSlots;

  private int startedSlots;

  /** Starts the next one, if that many listings have come. */
  void startIfDue(LiveSegment delta, int listings, BaseFolder folder, Runnable whenDone) {
    if (running == null && delta.segment().size() - startedSlots >= listings) {
      List<LiveSegment> rest = List.of(delta.from(writtenSlots));
      if (rest.getFirst().liveCount() > 0
          && folder.hasRoomToFold(rest)
          && BaseFolder.fitsBeside(rest)) {
        running = new FoldJob(rest, folder, /* urgent= */ false, /* pagedOut= */ true, whenDone);
        startedSlots = delta.segment().size();
      }
    }
  }

  /** Takes over the file of a base whose listings have all been copied to the delta. */
  void adopt(Path file) {
    written.add(file);
  }

  boolean isRunning() {
    return running != null;
  }

  void finishIfDone() throws IOException {
    FoldJob job = running;
    if (job != null && job.isDone()) {
      running = null;
      try {
        Base base = job.await().base();
        written.add(base.path());
        base.release();
        writtenSlots = startedSlots;
      } catch (NoRoomException _) {
        // The next one takes these slots too.
      }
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
    IOUtils.deleteFilesIgnoringExceptions(written);
  }
}
