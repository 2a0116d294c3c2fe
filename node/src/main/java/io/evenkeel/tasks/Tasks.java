package io.evenkeel.tasks;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.tasks.TaskBoard.Entry;
import io.evenkeel.tasks.TaskBoard.Lookup;
import io.evenkeel.tasks.TaskBoard.Orders;
import io.evenkeel.tasks.TaskBoard.Report;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** A router's own tasks, and its way to everybody's. */
public final class Tasks {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than a silent root takes to be replaced. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final int MOST_IN_BACKGROUND = 16;
  private static final int MOST_ENDED = 100;

  /** A task in the background. */
  public record Started(String id, CompletableFuture<Void> ended) {}

  private final String router;
  private final Loop loop;
  private final Calls calls;
  private final Tree tree;
  private final LongSupplier newestMap;
  private final InstantSource time;
  private final Set<Task> running = new LinkedHashSet<>();

  /** The running tasks that a board may have. Most requests end before their first report. */
  private final Set<Task> listed = new HashSet<>();

  /** Oldest first, with whether the current board has the task's end. */
  private final LinkedHashMap<Task, Boolean> ended = new LinkedHashMap<>();

  private long board;
  private long nextNumber;
  private boolean reporting;

  /** {@code newestMap} blocks until it has confirmed a version, or else throws a 503. */
  public Tasks(
      String router,
      Loop loop,
      Calls calls,
      Tree tree,
      LongSupplier newestMap,
      InstantSource time) {
    this.newestMap = newestMap;
    this.router = router;
    this.loop = loop;
    this.calls = calls;
    this.tree = tree;
    this.time = time;
    nextNumber = 1000 * time.millis(); // Past those of earlier runs, and still exact in JavaScript.
    loop.every(PERIOD, this::report);
  }

  /** This router's name. */
  public String router() {
    return router;
  }

  /** Does the work on this thread, as a task that can be seen and cancelled meanwhile. */
  public void run(TaskWork operation) {
    finish(begin(operation, false), operation);
  }

  /**
   * Starts the work on a thread of its own. It blocks until every router can find its id. If it
   * throws, the work is never started.
   *
   * @param client that of the request. One that has gone would never learn the id
   */
  public Started start(TaskWork operation, Permit client) {
    Task task = begin(operation, true);
    report();
    try {
      if (!Platform.orElse(task.posted.copy(), false, PATIENCE).join()) {
        throw noBoard();
      }
      client.require();
    } catch (ApiException notStarted) {
      end(task, "{}");
      forget(task);
      throw notStarted;
    }
    return new Started(
        task.id(),
        CompletableFuture.runAsync(
            () -> finish(task, operation), Platform.threads(Thread::startVirtualThread)));
  }

  /** Whether no task runs here, and a board has the result of each that has ended. */
  public synchronized boolean isIdle() {
    return running.isEmpty() && !ended.containsValue(false);
  }

  /** The running tasks of all routers. Blocks. */
  public List<Entry> running() {
    return await(List.of(), false, _ -> true, Duration.ZERO);
  }

  /** The task, or nothing if there is none. Blocks until it has ended or the time is up. */
  public List<Entry> find(String id, Duration wait) {
    return await(List.of(id), false, found -> found.stream().noneMatch(Entry::running), wait);
  }

  /** Cancels tasks, and blocks until their routers know or the tasks have ended. */
  public List<Entry> cancel(List<String> ids) {
    Predicate<List<Entry>> known =
        found ->
            found.size() == ids.size()
                && found.stream().allMatch(task -> task.state().cancelled() || !task.running());
    List<Entry> found = ids.isEmpty() ? List.of() : await(ids, true, known, PATIENCE);
    if (!known.test(found)) {
      throw ApiException.unanswered("the task's router has not confirmed the cancellation");
    }
    return found;
  }

  private synchronized Task begin(TaskWork operation, boolean background) {
    if (background
        && running.stream().filter(task -> task.label.background()).count() >= MOST_IN_BACKGROUND) {
      throw ApiException.overloaded(
          "this router runs at most " + MOST_IN_BACKGROUND + " tasks in the background");
    }
    var label =
        new TaskState.Label(
            router,
            nextNumber++,
            operation.action(),
            operation.description(),
            time.millis(),
            background);
    var task = new Task(label, operation::progress, loop);
    running.add(task);
    return task;
  }

  private void finish(Task task, TaskWork operation) {
    try {
      end(task, operation.run(task));
    } finally {
      forget(task);
    }
  }

  private synchronized void end(Task task, String result) {
    task.end(result);
    running.remove(task);
    if (listed.contains(task)) {
      ended.put(task, false);
      report();
    }
    if (ended.size() > MOST_ENDED) {
      ended.pollFirstEntry();
    }
  }

  private synchronized void forget(Task task) {
    running.remove(task);
    listed.remove(task);
  }

  /** Also sent with nothing new, to notice a new board that lacks the ended tasks. */
  private synchronized void report() {
    if (reporting || (running.isEmpty() && ended.isEmpty())) {
      return;
    }
    reporting = true;
    List<Task> ends =
        ended.entrySet().stream().filter(end -> !end.getValue()).map(Map.Entry::getKey).toList();
    var tasks = new ArrayList<>(running);
    listed.addAll(running);
    tasks.addAll(ends);
    long sentNanos = loop.nowNanos();
    call(new Report(tasks.stream().map(Task::state).toList()))
        .whenCompleteAsync(
            (orders, _) -> {
              synchronized (this) {
                reporting = false;
                if (orders != null) {
                  obey(orders, tasks, ends, sentNanos);
                }
              }
            },
            loop);
  }

  private void obey(Orders orders, List<Task> sent, List<Task> ends, long sentNanos) {
    if (orders.board() != board) {
      board = orders.board();
      ended.replaceAll((_, _) -> false);
    }
    ends.forEach(task -> ended.replace(task, true));
    ends.stream().filter(task -> !task.label.background()).forEach(ended::remove);
    sent.forEach(task -> task.reported(sentNanos, orders.cancel().contains(task.id())));
  }

  /** Asks the board until its answer will do or the time is up, and returns the last answer. */
  private List<Entry> await(
      List<String> ids, boolean cancel, Predicate<List<Entry>> enough, Duration time) {
    var lookup =
        new Lookup(ids, cancel, ids.isEmpty() ? newestMap.getAsLong() : Lookup.UNCONFIRMED);
    long startNanos = loop.nowNanos();
    for (long heardNanos = startNanos; ; loop.after(PERIOD.dividedBy(2)).join()) {
      TaskBoard.Found found = call(lookup).exceptionally(_ -> null).join();
      long now = loop.nowNanos();
      if (found != null && (found.settled() || hasAll(found.entries(), lookup))) {
        heardNanos = now;
        if (enough.test(found.entries())
            || Duration.ofNanos(now - startNanos).compareTo(time) >= 0) {
          return found.entries();
        }
      } else if (found != null && lookup.mapVersion() == Lookup.UNCONFIRMED) {
        lookup = new Lookup(ids, cancel, newestMap.getAsLong());
      } else if (now - heardNanos
          > PATIENCE.plus(found == null ? Duration.ZERO : TaskBoard.SETTLING).toNanos()) {
        throw noBoard();
      }
    }
  }

  private static boolean hasAll(List<Entry> entries, Lookup lookup) {
    return !entries.isEmpty()
        && entries.size() == lookup.ids().size()
        && entries.stream().noneMatch(Entry::lost);
  }

  private <R> CompletableFuture<R> call(NodeRequest<R> request) {
    ServerInfo root = tree.root();
    return root == null
        ? CompletableFuture.failedFuture(noBoard())
        : calls.call(root.address(), request, CALL_TIMEOUT);
  }

  private static ApiException noBoard() {
    return ApiException.unanswered("the server that lists the tasks did not answer");
  }
}
