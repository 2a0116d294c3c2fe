package io.evenkeel.pinned;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.pinned.ViewMessages.CloseViews;
import io.evenkeel.pinned.ViewMessages.CloseViewsOf;
import io.evenkeel.pinned.ViewMessages.Holding;
import io.evenkeel.pinned.ViewMessages.OpenView;
import io.evenkeel.pinned.ViewMessages.UseView;
import io.evenkeel.pinned.ViewMessages.ViewOpened;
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
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  /** A view, and the result of its first search. */
  public record Opened<T>(PinnedView view, T first) {}

  /**
   * Opens a view, runs its first search, and seals it.
   *
   * @param keepMillis says from that search's result for how long to keep the view. It is empty if
   *     no other search will follow
   */
  public <T> Opened<T> open(
      IndexInfo index,
      String user,
      boolean pointInTime,
      Function<PinnedView, T> search,
      Function<T, OptionalLong> keepMillis,
      Permit client) {
    var open = new OpenView(ViewIds.draw(user, pointInTime), index.id());
    try {
      Checkpoint start = patiently(() -> start(open, index), client);
      T first = search(() -> search.apply(new PinnedView(open.view(), start, null, 0, 0)), client);
      Checkpoint seal = patiently(() -> seal(open, start), client);
      var view = new PinnedView(open.view(), start, seal, 0, 0);
      keepMillis
          .apply(first)
          .ifPresentOrElse(
              millis -> patiently(() -> keep(index.id(), view.keptFor(millis)), client),
              () -> release(index.id(), view));
      return new Opened<>(view, first);
    } catch (RuntimeException e) {
      var _ = tellAll(new CloseViews(List.of(open.view()), pointInTime), _ -> true);
      // No client has had a page, so a view that is lost costs it only another try.
      throw Futures.cause(e) instanceof ApiException error && error.type().equals(ViewErrors.ENDED)
          ? unopened()
          : e;
    }
  }

  private <T> T patiently(Supplier<Optional<T>> attempt, Permit client) {
    long deadlineNanos = loop.nowNanos() + ViewTiming.PATIENCE.toNanos();
    while (true) {
      Optional<T> found = attempt.get();
      if (found.isPresent() || loop.nowNanos() - deadlineNanos >= 0) {
        return found.orElseThrow(Views::unopened);
      }
      pause(client);
    }
  }

  private static ApiException unopened() {
    return ApiException.unanswered("no member of some group has opened the scroll");
  }

  /**
   * The servers first begin to keep what is replaced, and a checkpoint is then taken. One copy of
   * each group must have begun by then, and the others fetch from that what they have missed.
   */
  private Optional<Checkpoint> start(OpenView open, IndexInfo index) {
    Map<Integer, ViewOpened> replies = pin(open);
    return Optional.of(checkpoints.apply(index).join())
        .filter(start -> isHeld(replies, start.ranges(), start::nextOfGroup, 1));
  }

  /**
   * The most that any member has applied, which is all that a search can have shown. The members
   * may have changed since the start, and one of them must still be able to tell that.
   */
  private Optional<Checkpoint> seal(OpenView open, Checkpoint start) {
    Map<Integer, ViewOpened> replies = pin(open);
    long[] next = start.nextSeqNos().clone();
    forEachCopy(
        replies,
        start.ranges(),
        (group, copy) -> next[group] = Math.max(next[group], copy.nextSeqNo()));
    return Optional.of(new Checkpoint(start.founded(), next))
        .filter(_ -> isHeld(replies, start.ranges(), start::nextOfGroup, 1));
  }

  /**
   * Has a member of each group store the span and the keep-alive. A pin without them is told to no
   * peer and lasts only for its grace, and the client's next search may be far off.
   */
  private Optional<PinnedView> keep(long indexId, PinnedView view) {
    Set<Integer> told =
        tellAll(new UseView(indexId, view), some -> areMembers(some.keySet(), 2)).join().keySet();
    return Optional.of(view).filter(_ -> areMembers(told, 1));
  }

  /** Whether the servers include that many of each group's members in sync, or all of them. */
  private boolean areMembers(Set<Integer> servers, int members) {
    return maps.current().groups().stream()
        .allMatch(
            group ->
                group.inSyncServers().stream().filter(servers::contains).count()
                    >= atMost(members, group));
  }

  private static int atMost(int members, Group group) {
    return Math.clamp(group.inSync().size(), 1, members);
  }

  private Map<Integer, ViewOpened> pin(OpenView open) {
    Ranges ranges = maps.current().ranges();
    return tellAll(open, some -> isHeld(some, ranges, _ -> Long.MAX_VALUE, 2)).join();
  }

  /** Gives each of the ranges' groups with each copy of it that is in sync. */
  private void forEachCopy(
      Map<Integer, ViewOpened> replies, Ranges ranges, BiConsumer<Integer, Holding> action) {
    ClusterMap map = maps.current();
    replies.forEach(
        (server, opened) -> {
          for (Holding copy : opened.copies()) {
            if (map.ranges().heirsOf(copy.group(), copy.depth()).stream()
                .anyMatch(heir -> map.group(heir).replicaOn(server) != null)) {
              ranges.heirsOf(copy.group(), copy.depth()).forEach(heir -> action.accept(heir, copy));
            }
          }
        });
  }

  /**
   * Whether each group has that many members in sync that can tell its start. One whose members
   * have no room for a pin has none for an edit either, and can still be read out.
   */
  private boolean isHeld(
      Map<Integer, ViewOpened> replies, Ranges ranges, IntToLongFunction starts, int members) {
    ClusterMap map = maps.current();
    int[] held = new int[ranges.count()];
    forEachCopy(
        replies,
        ranges,
        (group, copy) -> held[group] += copy.from() <= starts.applyAsLong(group) ? 1 : 0);
    return IntStream.range(0, ranges.count())
        .allMatch(
            group ->
                held[group] >= atMost(members, map.group(group))
                    || isFull(map.group(group), replies));
  }

  private static boolean isFull(Group group, Map<Integer, ViewOpened> replies) {
    List<ViewOpened> heard =
        group.inSyncServers().stream().map(replies::get).filter(Objects::nonNull).toList();
    return !heard.isEmpty() && heard.stream().allMatch(ViewOpened::full);
  }

  /**
   * Asks every server that has a group. It gives the replies by server once all have come, or a
   * moment after they are enough. It fails if a server refuses.
   */
  private <R> CompletableFuture<Map<Integer, R>> tellAll(
      NodeRequest<R> request, Predicate<Map<Integer, R>> enough) {
    ClusterMap map = maps.current();
    var replies = new ConcurrentSkipListMap<Integer, R>();
    var done = new CompletableFuture<Map<Integer, R>>();
    var asked = new ArrayList<CompletableFuture<Boolean>>();
    for (int server : map.groups().stream().flatMap(Backfill::serversOf).distinct().toList()) {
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

  /**
   * The plan for the same search in a view.
   *
   * @param byPosition see {@link Node.Pinned}. One server can give a listing's vacancy and another
   *     its hit, so it then takes twice the hits to be sure of as many positions
   */
  public static Plan in(PinnedView view, Plan plan, boolean byPosition) {
    return plan.withTopN(byPosition ? 2 * plan.topN() : plan.topN())
        .withPostFilter(
            new Node.Pinned(
                view,
                hashOf(plan),
                Objects.requireNonNullElse(plan.postFilter(), Node.ALL),
                byPosition));
  }

  /** Of what decides a plan's matches and their order, which all its pages share. */
  static long hashOf(Plan plan) {
    byte[] order = PlanCodec.encode(plan.withoutAggs().withAfter(List.of()).withTopN(0));
    return Hashes.of(order, 0, order.length);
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
        } else if (type.equals(ViewErrors.UNAVAILABLE)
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

  /** Leaves a view only its grace, which is enough for a retry. It does not block. */
  public void release(long indexId, PinnedView view) {
    var _ = tellAll(new UseView(indexId, view.keptFor(0)), _ -> true);
  }

  /**
   * Ends those views, or if they are null all points in time or all scrolls. Returns how many were
   * open.
   */
  public int close(@Nullable List<Long> ids, boolean pointsInTime) {
    return close(new CloseViews(ids, pointsInTime));
  }

  /** The same for one user's. During an upgrade from level 17 they are left to expire. */
  public int closeAllOf(String user, boolean pointsInTime) {
    return maps.current().featureLevel() < ViewMessages.OWNERS_LEVEL
        ? 0
        : close(new CloseViewsOf(ViewIds.ownerOf(user), pointsInTime));
  }

  private int close(NodeRequest<ViewMessages.ViewsClosed> request) {
    return tellAll(request, _ -> true).join().values().stream()
        .mapToInt(ViewMessages.ViewsClosed::count)
        .max()
        .orElse(0);
  }
}
