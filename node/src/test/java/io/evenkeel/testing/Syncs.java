package io.evenkeel.testing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Shows what some work forces to the disk, as the JDK's flight recorder sees it. */
public final class Syncs {
  private Syncs() {}

  /** The files and folders that were synced, in order, by their names at the time. */
  public static List<Path> during(Callable<?> work) throws Exception {
    return during(work, thread -> thread == Thread.currentThread().threadId());
  }

  /** The same, with those of other threads. */
  public static List<Path> onAnyThreadDuring(Callable<?> work) throws Exception {
    return during(work, _ -> true);
  }

  private static List<Path> during(Callable<?> work, LongPredicate ofThread) throws Exception {
    Path dump = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      work.call();
      recording.stop();
      recording.dump(dump);
      return RecordingFile.readAllEvents(dump).stream()
          .filter(event -> ofThread.test(event.getThread().getJavaThreadId()))
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(event.getString("path")))
          .toList();
    } finally {
      Files.delete(dump);
    }
  }
}
