package io.evenkeel.runtime;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the priorities of this process's threads from Linux. */
public final class Niceness {
  private Niceness() {}

  public static int own() {
    try {
      return in(Files.readString(Path.of("/proc/thread-self/stat")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** That of a thread which gives way to the caller. */
  public static int lowered() {
    return Math.min(19, own() + 10);
  }

  /** Those of the threads whose names begin so. */
  public static List<Integer> of(String name) {
    var found = new ArrayList<Integer>();
    for (File thread : requireNonNull(new File("/proc/self/task").listFiles())) {
      try {
        String stat = Files.readString(thread.toPath().resolve("stat"));
        if (stat.contains("(" + name)) {
          found.add(in(stat));
        }
      } catch (IOException _) {
        // That thread has ended.
      }
    }
    return found;
  }

  private static int in(String stat) {
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
