package io.evenkeel.map;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each group is known to have committed, so that it does not restart from older disks
 * unnoticed. The coordinators replicate this beside the map, and no change of it makes a version.
 *
 * <p>Invariant: every holder of a group has synced its known commit. So only a loss on all their
 * disks leaves the best log short of it. Knowledge that is old, or lost, proves less and nothing
 * false.
 *
 * <p>Routers never forget a commit. So one that is given up keeps its place here, with only the
 * writes that are left, and is never news again. The group goes on in a later epoch than its own.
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

  /** The known commits that lie beyond those positions, in whatever epoch. */
  public List<LogPosition> beyond(List<LogPosition> positions) {
    return positions.stream()
        .flatMap(
            each ->
                Stream.ofNullable(known.get(each.group()))
                    .filter(commit -> commit.position() > each.position()))
        .toList();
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

  /** The last epoch in which the group is known to have run. A map that was put back has less. */
  long lastEpoch(Group group) {
    LogPosition commit = known.get(group.id());
    return Math.max(group.epoch(), commit == null ? 0 : commit.entryEpoch());
  }

  void restarted(Command.Recover restart, boolean mayLackWrites, Draft draft) {
    refused.remove(restart.group());
    if (mayLackWrites) {
      giveUp(restart.group(), restart.end(), draft);
    }
  }

  void accept(List<LogPosition> ends, Draft draft) {
    for (LogPosition end : ends) {
      if (refused.remove(end.group(), end)) {
        giveUp(end.group(), end, draft);
      }
    }
  }

  private void giveUp(int group, @Nullable LogPosition end, Draft draft) {
    if (end == null || draft.featureLevel() < Probe.AskCommits.LEVEL) {
      known.remove(group);
    } else {
      known.computeIfPresent(
          group, (_, commit) -> end.lacksWritesOf(commit) ? commit.withWritesOf(end) : commit);
    }
  }
}
