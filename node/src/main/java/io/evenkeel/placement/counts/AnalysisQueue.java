package io.evenkeel.placement.counts;

import io.evenkeel.placement.rule.Report.Progress;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Change;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed changes that wait for their listings to be analysed. Each index's stay in order,
 * and hold up no other's. Confined to the counting loop.
 */
final class AnalysisQueue {
  /** How long anything that serves all indexes waits for the changes of one. */
  static final Duration PATIENCE = Duration.ofMillis(200);

  /** Words take more of the heap than sources, so analysis runs no further ahead of counting. */
  private static final long BYTES_AT_ONCE = 1 << 20;

  /** Even with their analyses at hand, so many listings' words are better hashed off the loop. */
  private static final int WORTH_A_THREAD = 64;

  /** A change, with one edition's words of each side that is live and may be served here. */
  record Worded(
      Change change, CountedEdition edition, @Nullable Words before, @Nullable Words after) {
    Stream<Words> words() {
      return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after));
    }
  }

  /** What one log entry changed in one index. */
  static final class Part {
    final int group;
    final long position;
    final long indexId;
    final List<Worded> changes;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private long sinceNanos;
    private volatile boolean dropped;

    Part(int group, long position, long indexId, List<Worded> changes) {
      this.group = group;
      this.position = position;
      this.indexId = indexId;
      this.changes = changes;
    }

    private Stream<Words> words() {
      return changes.stream().flatMap(Worded::words);
    }

    Stream<Change> moves() {
      return changes.stream().map(Worded::change).filter(Change::isMove);
    }
  }

  private final Loop loop;
  private final Executor analysts;
  private final Consumer<Part> counter;

  /** An index has a queue for as long as an analysis of its listings is under way. */
  private final Map<Long, ArrayDeque<Part>> queues = new HashMap<>();

  AnalysisQueue(Loop loop, Executor analysts, Consumer<Part> counter) {
    this.loop = loop;
    this.analysts = analysts;
    this.counter = counter;
  }

  /** Completes once it has been counted or dropped. */
  CompletableFuture<Void> add(Part part) {
    loop.requireInLoop();
    part.sinceNanos = loop.nowNanos();
    ArrayDeque<Part> queue = queues.get(part.indexId);
    if (queue != null) {
      queue.add(part);
    } else if (part.changes.size() >= WORTH_A_THREAD || part.words().anyMatch(Words::areCostly)) {
      analyse(part.indexId, new ArrayDeque<>(List.of(part)));
    } else {
      count(part);
    }
    return part.done;
  }

  private void analyse(long indexId, ArrayDeque<Part> queue) {
    queues.put(indexId, queue);
    var taken = new ArrayList<Part>();
    long bytes = 0;
    for (var next = queue.iterator(); next.hasNext() && bytes < BYTES_AT_ONCE; ) {
      taken.add(next.next());
      bytes += Change.bytes(taken.getLast().changes.stream().map(Worded::change).toList());
    }
    analysts.execute(
        () -> {
          for (Part part : taken) {
            part.words().takeWhile(_ -> !part.dropped).forEach(Words::keys);
          }
          loop.executeHere(() -> analysed(indexId, queue, taken));
        });
  }

  private void analysed(long indexId, ArrayDeque<Part> queue, List<Part> taken) {
    for (Part part : taken) {
      if (!part.dropped) {
        count(queue.remove());
      }
    }
    if (queue.isEmpty()) {
      queues.remove(indexId);
    } else {
      analyse(indexId, queue);
    }
  }

  private void count(Part part) {
    counter.accept(part);
    part.done.complete(null);
  }

  /** Forgets some, which a recount covers or whose index is gone. */
  void drop(Predicate<Part> which) {
    List<Part> dropped = parts().filter(which).toList();
    queues.values().forEach(queue -> queue.removeIf(which));
    // Whoever waits for them goes on only when the caller has put the counts in order.
    dropped.forEach(part -> part.dropped = true);
    loop.execute(() -> dropped.forEach(part -> part.done.complete(null)));
  }

  /** Completes when all that wait at this moment are done. */
  CompletableFuture<Void> cleared() {
    return CompletableFuture.allOf(
        parts().map(part -> part.done).toArray(CompletableFuture[]::new));
  }

  Stream<Part> parts() {
    return queues.values().stream().flatMap(ArrayDeque::stream);
  }

  /** Sets each group's progress back to before the changes that wait, but for a slow index's. */
  void holdBack(Map<Integer, Progress> progress) {
    loop.requireInLoop();
    long oldest = loop.nowNanos() - PATIENCE.toNanos();
    queues.values().stream()
        .filter(queue -> !queue.isEmpty() && queue.getFirst().sinceNanos - oldest > 0)
        .flatMap(ArrayDeque::stream)
        .forEach(part -> progress.computeIfPresent(part.group, (_, at) -> before(part, at)));
  }

  private static Progress before(Part part, Progress at) {
    long generation =
        part.moves()
            .mapToLong(move -> move.latest().owner().generation() - 1)
            .reduce(at.generation(), Math::min);
    return new Progress(Math.min(at.position(), part.position - 1), generation);
  }
}
