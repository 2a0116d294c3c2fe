package io.evenkeel.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Platform;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** What routers have said of their tasks. Every server has one, and only the root's is used. */
public final class TaskBoard {
  /** A running task that has not been reported for this long is given up. */
  static final Duration SILENCE = Duration.ofSeconds(30);

  /** After this long as the root, it has heard of each task, or that task can write no more. */
  static final Duration SETTLING = Task.UNREPORTED.plusSeconds(4);

  private static final int MOST_TASKS = 1_000;

  /** A router's running tasks, and the ended ones that this board may lack. */
  record Report(List<TaskState> tasks) implements NodeRequest<Orders> {}

  /** The ids to cancel. The board's number is new whenever it starts empty. */
  record Orders(long board, List<String> cancel) {}

  /**
   * Asks for these tasks, or with none for all that are running.
   *
   * @param mapVersion one that was the newest during the request. Only a board that has it can know
   *     that it is still the root
   */
  record Lookup(List<String> ids, boolean cancel, long mapVersion) implements NodeRequest<Found> {
    static final long UNCONFIRMED = Long.MAX_VALUE;
  }

  /** Until the board is settled, it may lack tasks, or take them for lost. */
  record Found(List<Entry> entries, boolean settled) {}

  /** A task is lost if its router fell silent before it ended. */
  public record Entry(TaskState state, boolean lost) {
    public boolean running() {
      return !lost && !state.ended();
    }
  }

  /** A task that was shown as lost never runs again, though it may still report its end. */
  private record Posted(TaskState state, long heardNanos, boolean cancel, boolean shownLost) {}

  private final Clock clock;
  private final long number = Platform.random().nextLong();

  /** By id, the longest unreported first. */
  private final LinkedHashMap<String, Posted> posted = new LinkedHashMap<>();

  private long mapVersion;
  private boolean root;
  private long rootSinceNanos;

  TaskBoard(Clock clock) {
    this.clock = clock;
  }

  /** Makes this server answer. */
  public static TaskBoard serve(Calls calls, Clock clock, MapSource maps, Tree tree) {
    var board = new TaskBoard(clock);
    maps.subscribe(Runnable::run, map -> board.follow(map.version(), tree.isRoot()));
    calls.serve(Report.class, Runnable::run, report -> completedFuture(board.post(report)));
    calls.serve(Lookup.class, Runnable::run, lookup -> completedFuture(board.find(lookup)));
    return board;
  }

  /** Lists a task that this server runs as the root, and returns whether it is to be cancelled. */
  public synchronized boolean post(TaskState task) {
    // Such a task goes on under whichever server is the root, so it is not lost for good.
    posted.computeIfPresent(
        task.label().id(),
        (_, old) -> new Posted(old.state(), old.heardNanos(), old.cancel(), false));
    return !post(new Report(List.of(task))).cancel().isEmpty();
  }

  /**
   * Takes each map as it becomes current. In one that it skipped, another may have been the root.
   */
  synchronized void follow(long version, boolean isRoot) {
    if (!root || version != mapVersion + 1) {
      rootSinceNanos = clock.nowNanos();
    }
    root = isRoot;
    mapVersion = version;
  }

  synchronized Orders post(Report report) {
    var cancel = new ArrayList<String>();
    for (TaskState state : report.tasks()) {
      String id = state.label().id();
      Posted before = posted.get(id);
      if (before != null && before.state().ended()) {
        continue; // This report was overtaken.
      }
      boolean unwanted = before != null && before.cancel();
      boolean lost = before != null && before.shownLost();
      posted.putLast(id, new Posted(state, clock.nowNanos(), unwanted, lost));
      if (unwanted || lost) {
        cancel.add(id);
      }
    }
    while (posted.size() > MOST_TASKS) {
      // A stream of requests that were waited for must not push out a result that is yet to be
      // fetched.
      posted.remove(
          posted.values().stream()
              .map(Posted::state)
              .filter(state -> state.ended() && !state.label().background())
              .map(state -> state.label().id())
              .findFirst()
              .orElse(posted.firstEntry().getKey()));
    }
    return new Orders(number, cancel);
  }

  synchronized Found find(Lookup lookup) {
    boolean settled =
        root
            && mapVersion >= lookup.mapVersion()
            && clock.nowNanos() - rootSinceNanos >= SETTLING.toNanos();
    var entries = new ArrayList<Entry>();
    for (String id : lookup.ids().isEmpty() ? List.copyOf(posted.keySet()) : lookup.ids()) {
      Posted task = posted.get(id);
      if (task == null) {
        continue;
      }
      boolean silent = clock.nowNanos() - task.heardNanos() > SILENCE.toNanos();
      var entry = new Entry(task.state(), (silent || task.shownLost()) && !task.state().ended());
      if (entry.running() || !lookup.ids().isEmpty()) {
        entries.add(entry);
      }
      boolean cancel = task.cancel() || lookup.cancel();
      boolean shownLost = task.shownLost() || (entry.lost() && settled);
      posted.put(id, new Posted(task.state(), task.heardNanos(), cancel, shownLost));
    }
    return new Found(entries, settled);
  }
}
