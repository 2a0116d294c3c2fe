package io.evenkeel.map;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The time of the newest file on each branch of a repository, by the branch's label. The
 * coordinators replicate this beside the map, and no change of it makes a version. It proves that
 * the cluster has not gone back in time, when no server is left that could.
 */
public final class NotedFiles {
  public static final int LEVEL = 17;

  private final SortedMap<String, Long> millisByLabel;

  NotedFiles(Map<String, Long> snapshot) {
    millisByLabel = new TreeMap<>(snapshot);
  }

  Map<String, Long> snapshot() {
    return new TreeMap<>(millisByLabel);
  }

  void note(Command.NoteFile file) {
    millisByLabel.merge(file.label(), file.millis(), Math::max);
  }

  void require(Command.RequireFile file) {
    Rejection.unless(
        millisByLabel.getOrDefault(file.label(), 0L) >= file.millis(),
        Outcome.Reason.NOT_FOUND,
        "no such file was noted");
  }

  /** An operator has accepted that the servers went back, so the notes prove nothing. */
  void clear() {
    millisByLabel.clear();
  }
}
