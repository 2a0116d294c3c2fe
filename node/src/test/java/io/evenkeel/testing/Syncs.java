package io.evenkeel.testing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Shows what some work forces to the disk, as the JDK's flight recorder sees it. */
public final class Syncs {
  private Syncs() {}

  /** The files and folders that were synced, in order, by their names at the time. */
  public static List<Path> during(Callable<?> work) throws Exception {
    Path dump = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      work.call();
      recording.stop();
      recording.dump(dump);
      return RecordingFile.readAllEvents(dump).stream()
          .filter(event -> event.getThread().getJavaThreadId() == Thread.currentThread().threadId())
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(event.getString("path")))
          .toList();
    } finally {
      Files.delete(dump);
    }
  }
}
