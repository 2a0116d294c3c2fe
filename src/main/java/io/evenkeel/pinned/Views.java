package io.evenkeel.pinned;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.pinned.ViewMessages.CloseViews;
import io.evenkeel.pinned.ViewMessages.Holding;
import io.evenkeel.pinned.ViewMessages.OpenView;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens, searches and closes pinned views, on a router. It remembers none, so any router can go on
 * with any view. Thread-safe, and its methods block.
 *
 * @param checkpoints gives one that has every acknowledged write, and that all servers can search
 */
public record Views(
    Loop loop,
    Calls calls,
    MapSource maps,
    Function<IndexInfo, CompletableFuture<Checkpoint>> checkpoints) {
  public static final Duration LONGEST_KEEP_ALIVE = Duration.ofDays(1);

  /**
   * The servers first begin to keep what is replaced, and a checkpoint is then taken. One copy of
   * each group must have begun by then, and the others fetch from that what they have missed.
   */
  public PinnedView open(IndexInfo index, long keepMillis, Permit client) {
    long id = Platform.random().nextLong();
    long deadlineNanos = loop.nowNanos() + ViewTiming.PATIENCE.toNanos();
    try {
      while (true) {
        Ranges ranges = maps.current().ranges();
        Map<Integer, ViewMessages.ViewOpened> replies =
            tellAll(new OpenView(id, index.id()), some -> isHeld(some, ranges, _ -> Long.MAX_VALUE))
                .join();
        Checkpoint start = checkpoints.apply(index).join();
        if (isHeld(replies, start.ranges(), start::nextOfGroup)) {
          return new PinnedView(id, start, keepMillis);
        } else if (loop.nowNanos() - deadlineNanos >= 0) {
          throw ApiException.unanswered("no member of some group has opened the scroll");
        }
        pause(client);
      }
    } catch (RuntimeException e) {
      var _ = tellAll(new CloseViews(List.of(id), true), _ -> true);
      throw e;
    }
  }

  /** Whether each group has a member in sync that can tell its boundary. */
  private boolean isHeld(
      Map<Integer, ViewMessages.ViewOpened> replies, Ranges ranges, IntToLongFunction boundaries) {
    ClusterMap map = maps.current();
    var held = new BitSet();
    replies.forEach(
        (server, opened) -> {
          for (Holding copy : opened.copies()) {
            for (int heir : ranges.heirsOf(copy.group(), copy.depth())) {
              if (copy.from() <= boundaries.applyAsLong(heir)
                  && map.group(heir).replicaOn(server) != null) {
                held.set(heir);
              }
            }
          }
        });
    return held.cardinality() == ranges.count();
  }

  /**
   * Asks every server that is in sync. It gives the replies by server once all have come, or a
   * moment after they are enough. It fails if a server refuses.
   */
  private <R> CompletableFuture<Map<Integer, R>> tellAll(
      NodeRequest<R> request, Predicate<Map<Integer, R>> enough) {
    ClusterMap map = maps.current();
    var replies = new ConcurrentSkipListMap<Integer, R>();
    var done = new CompletableFuture<Map<Integer, R>>();
    var asked = new ArrayList<CompletableFuture<Boolean>>();
    for (int server :
        map.groups().stream().flatMap(each -> each.inSyncServers().stream()).distinct().toList()) {
      asked.add(
          calls
              .call(map.server(server).address(), request, ViewTiming.CALL)
              .handle(
                  (reply, failure) -> {
                    if (failure == null) {
                      replies.put(server, reply);
                    } else if (Futures.cause(failure) instanceof ApiException refusal
                        && refusal.status() == 429) {
                      done.completeExceptionally(refusal);
                    }
                    return true;
                  }));
    }
    var _ = Futures.all(asked).thenRun(() -> done.complete(replies));
    loop.schedule(ViewTiming.STRAGGLERS, () -> endOnce(() -> enough.test(replies), replies, done));
    return done;
  }

  private <T> void endOnce(Supplier<Boolean> test, T result, CompletableFuture<T> done) {
    if (done.isDone() || test.get()) {
      done.complete(result);
    } else {
      loop.schedule(ViewTiming.STRAGGLERS, () -> endOnce(test, result, done));
    }
  }

  /** The plan for the same search in a view. */
  public static Plan in(PinnedView view, Plan plan) {
    byte[] order = PlanCodec.encode(plan.withoutAggs().withAfter(List.of()).withTopN(0));
    return plan.withPostFilter(
        new Node.Pinned(
            view,
            Hashes.of(order, 0, order.length),
            Objects.requireNonNullElse(plan.postFilter(), Node.ALL)));
  }

  /** Runs a search of a view, and again while its servers are catching up with the edits. */
  public <T> T search(Supplier<T> search, Permit client) {
    long sinceNanos = loop.nowNanos();
    while (true) {
      try {
        return search.get();
      } catch (RuntimeException e) {
        String type = Futures.cause(e) instanceof ApiException error ? error.type() : "";
        if (type.equals(ViewErrors.PLACING)) {
          client.require();
          sinceNanos = loop.nowNanos();
        } else if (type.equals(ViewErrors.FETCHING)
            && loop.nowNanos() - sinceNanos < ViewTiming.PATIENCE.toNanos()) {
          pause(client);
        } else {
          throw e;
        }
      }
    }
  }

  private void pause(Permit client) {
    loop.after(ViewTiming.RETRY).join();
    client.require();
  }

  /** Says that a view has been read to its end. It lasts a little longer, for a retry. */
  public void finish(PinnedView view) {
    var _ = tellAll(new CloseViews(List.of(view.id()), false), _ -> true);
  }

  /** Ends those views, or all if they are null. Returns how many were open. */
  public int close(@Nullable List<Long> ids) {
    return tellAll(new CloseViews(ids, true), _ -> true).join().values().stream()
        .mapToInt(ViewMessages.ViewsClosed::count)
        .max()
        .orElse(0);
  }
}
