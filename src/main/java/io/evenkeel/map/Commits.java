package io.evenkeel.map;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How far each group is known to have committed, so that it does not restart from older disks
 * unnoticed. The coordinators replicate this beside the map, and no change of it makes a version.
 *
 * <p>Invariant: every holder of a group has synced its known commit. So only a loss on all their
 * disks leaves the best log short of it. Knowledge that is old, or lost, proves less and nothing
 * false.
 */
public final class Commits {
  /**
   * What is stored, in order of group.
   *
   * @param refused the ends of the logs that groups were not allowed to restart from
   */
  public record Snapshot(List<LogPosition> known, List<LogPosition> refused) {
    static final Snapshot NONE = new Snapshot(List.of(), List.of());
  }

  private final SortedMap<Integer, LogPosition> known = new TreeMap<>();
  private final SortedMap<Integer, LogPosition> refused = new TreeMap<>();

  Commits(Snapshot snapshot) {
    snapshot.known.forEach(each -> known.put(each.group(), each));
    snapshot.refused.forEach(each -> refused.put(each.group(), each));
  }

  Snapshot snapshot() {
    return new Snapshot(List.copyOf(known.values()), refused());
  }

  /** Whether that commit has writes that are not known yet. */
  public boolean isNews(LogPosition commit) {
    LogPosition last = known.get(commit.group());
    return last == null || last.lacksWritesOf(commit);
  }

  /** One for each group that waits for newer disks, or for an operator. */
  public List<LogPosition> refused() {
    return List.copyOf(refused.values());
  }

  /** A report from an earlier epoch may be of writes that an operator has since given up. */
  void note(List<LogPosition> commits, Draft draft) {
    for (LogPosition commit : commits) {
      if (draft.group(commit.group()).epoch() == commit.groupEpoch() && isNews(commit)) {
        known.put(commit.group(), commit);
      }
    }
  }

  /** Rejects a restart from a log that ends there if it is too short, and remembers that. */
  void checkRestart(LogPosition end) {
    LogPosition commit = known.get(end.group());
    if (commit != null && end.lacksWritesOf(commit)) {
      refused.put(end.group(), end);
      throw new Rejection(Outcome.Reason.ROLLED_BACK, "the best log lacks committed writes");
    }
  }

  /** Each half has all that the whole had committed. */
  void split(int group, int child) {
    LogPosition commit = known.get(group);
    if (commit != null) {
      known.put(child, commit.of(child, commit.groupEpoch()));
    }
  }

  void restarted(int group, boolean mayLackWrites) {
    refused.remove(group);
    if (mayLackWrites) {
      known.remove(group);
    }
  }

  void accept(List<LogPosition> ends) {
    for (LogPosition end : ends) {
      if (refused.remove(end.group(), end)) {
        known.remove(end.group());
      }
    }
  }
}
