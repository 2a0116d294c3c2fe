package io.evenkeel.pinned;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.pinned.ViewMessages.CloseViews;
import io.evenkeel.pinned.ViewMessages.CloseViewsOf;
import io.evenkeel.pinned.ViewMessages.Holding;
import io.evenkeel.pinned.ViewMessages.InUse;
import io.evenkeel.pinned.ViewMessages.OpenView;
import io.evenkeel.pinned.ViewMessages.UseView;
import io.evenkeel.pinned.ViewMessages.ViewOpened;
import io.evenkeel.pinned.ViewMessages.ViewsClosed;
import io.evenkeel.pinned.ViewMessages.ViewsInUse;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Pin;
import io.evenkeel.store.Pin.Span;
import io.evenkeel.store.PinnedReader;
import io.evenkeel.store.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Keeps one server's copies pinned for the views that are in use, and for no others. It learns of a
 * view when that is opened, from each search of it, and from its peers. So a server that was away,
 * or that answers no search, has it too. Thread-safe.
 */
final class ViewKeeper {
  static final int MOST_VIEWS = 3000;

  /** A user may have so many views for each that is free, so each leaves a third for the next. */
  private static final int OWN_PER_FREE = 2;

  /** Views end when they keep more than this on a disk that is low, or on one that is full. */
  private static final long MOST_BYTES_IF_LOW = 1L << 30;

  private static final long MOST_BYTES_IF_FULL = 16L << 20;

  /** The keep-alive of a view that is not sealed yet. */
  private static final long OPENING_MILLIS = ViewTiming.PATIENCE.toMillis();

  private final int self;
  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final RecordStore store;
  private final ShapeCache<List<Group>> ownGroups;
  private final Backfill backfill;
  private final Sweeper sweeper;
  private final LongConsumer onEnd;
  private final Lifetimes lifetimes = new Lifetimes();

  /** Why some views must not be pinned again, although a client or a peer still names them. */
  private final Cache<Long, String> ended =
      Caffeine.newBuilder().maximumSize(10 * MOST_VIEWS).executor(Runnable::run).build();

  ViewKeeper(
      int self, Loop loop, Calls calls, MapSource maps, RecordStore store, LongConsumer onEnd) {
    this.self = self;
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    this.store = store;
    this.onEnd = onEnd;
    ownGroups = new ShapeCache<>(map -> map.groupsOf(self));
    backfill = new Backfill(self, loop, calls, maps, store);
    sweeper = new Sweeper(loop, store.pinned);
    calls.serve(OpenView.class, loop, this::open);
    calls.serve(UseView.class, loop, this::keep);
    calls.serve(CloseViews.class, loop, ask -> completedFuture(close(ask)));
    calls.serve(CloseViewsOf.class, loop, ask -> completedFuture(close(ask)));
    calls.serve(ViewsInUse.class, loop, told -> completedFuture(hear(told)));
    loop.every(ViewTiming.TICK, this::tick);
  }

  private List<Integer> groups() {
    return ownGroups.in(maps.current()).stream().map(Group::id).toList();
  }

  private CompletableFuture<ViewOpened> open(OpenView ask) {
    requireShare(ask.view());
    makeRoomFor(ask.view());
    lifetimes.use(ask.view(), 0, OPENING_MILLIS);
    List<Integer> groups = groups();
    for (int group : groups) {
      if (store.pinned.pin(group, ask.view()) == null) {
        var _ = store.pinned.pin(group, ask.view(), ask.indexId(), Span.OPEN, 0, 0);
      }
    }
    return store.hasNoRoom()
        ? completedFuture(new ViewOpened(List.of(), true))
        : store.sync().thenApplyAsync(_ -> opened(groups, ask), loop);
  }

  private ViewOpened opened(List<Integer> groups, OpenView ask) {
    var copies = new ArrayList<Holding>();
    for (int group : groups) {
      try (PinnedReader copy = PinnedReader.of(store, maps.current().ranges(), group, ask.view())) {
        Pin pin = copy == null ? null : copy.pin();
        if (copy != null && pin != null) {
          copies.add(
              new Holding(group, copy.depth(), pin.keptFrom(), copy.nextSeqNo(ask.indexId())));
        }
      }
    }
    return new ViewOpened(copies, false);
  }

  private CompletableFuture<Boolean> keep(UseView ask) {
    use(ask.indexId(), ask.view());
    return store.hasNoRoom() ? completedFuture(true) : store.sync().thenApplyAsync(_ -> true, loop);
  }

  /** Throws a 429 if the view would be one too many for its user. */
  private void requireShare(long view) {
    if (lifetimes.isOpen(view)) {
      return;
    }
    List<Long> open = lifetimes.all().stream().filter(lifetimes::isOpen).toList();
    long own = open.stream().filter(each -> ViewIds.ownerOf(each) == ViewIds.ownerOf(view)).count();
    if (own >= (long) OWN_PER_FREE * (MOST_VIEWS - open.size())) {
      throw ApiException.overloaded(
          "this user can have at most %d scrolls and points in time open, beside the %d of other users. Clear those that are no longer read, or give them a shorter [scroll]"
              .formatted(own, open.size() - own));
    }
  }

  /** Views that have only their grace left make way for a new one, those of its own user first. */
  private void makeRoomFor(long view) {
    int excess = lifetimes.count() + 1 - MOST_VIEWS;
    if (excess > 0 && !lifetimes.has(view)) {
      unpin(
          lifetimes.spent().stream()
              .sorted(Comparator.comparing(each -> ViewIds.ownerOf(each) != ViewIds.ownerOf(view)))
              .limit(excess)
              .toList());
    }
  }

  private List<Long> all(boolean pointsInTime) {
    return lifetimes.all().stream()
        .filter(view -> ViewIds.isPointInTime(view) == pointsInTime)
        .toList();
  }

  private ViewsClosed close(CloseViews ask) {
    return close(ask.views() == null ? all(ask.pointsInTime()) : ask.views(), ask.pointsInTime());
  }

  private ViewsClosed close(CloseViewsOf ask) {
    return close(
        all(ask.pointsInTime()).stream()
            .filter(view -> ViewIds.ownerOf(view) == ask.owner())
            .toList(),
        ask.pointsInTime());
  }

  private ViewsClosed close(List<Long> views, boolean pointsInTime) {
    int known = (int) views.stream().filter(lifetimes::has).count();
    end(
        views,
        pointsInTime ? "this point in time has been deleted" : "this scroll has been cleared");
    return new ViewsClosed(known);
  }

  private void end(Collection<Long> views, String why) {
    views.forEach(view -> ended.put(view, why));
    unpin(views);
  }

  private void unpin(Collection<Long> views) {
    for (long view : views) {
      lifetimes.remove(view);
      onEnd.accept(view);
    }
    Set<Long> gone = Set.copyOf(views);
    for (int group : store.pinned.groups()) {
      if (!gone.isEmpty() || store.pinned.pins(group).isEmpty()) {
        var _ = store.pinned.unpin(group, gone);
      }
    }
  }

  /** Notes a search of a view. Throws a 404 if that has been ended. */
  void use(long indexId, PinnedView view) {
    String why = ended.getIfPresent(view.id());
    if (why != null) {
      throw ViewErrors.ended(why);
    }
    Checkpoint seal = view.seal();
    long keepMillis = seal == null ? OPENING_MILLIS : view.keepMillis();
    if (keepMillis > 0) {
      requireShare(view.id());
    }
    makeRoomFor(view.id());
    boolean latest = lifetimes.use(view.id(), view.turn(), keepMillis);
    Ranges ranges = view.start().ranges();
    for (int group : groups()) {
      long end = seal == null ? Span.UNKNOWN : seal.nextOfGroup(group);
      Pin pin = store.pinned.pin(group, view.id());
      hold(
          group,
          view.id(),
          indexId,
          new Span(view.start().nextOfGroup(group), end),
          ranges.depth(ranges.ancestorOf(group)),
          latest || pin == null ? view.keepMillis() : pin.keepMillis());
    }
  }

  private void hold(int group, long view, long indexId, Span span, int depth, long keepMillis) {
    Pin pin = store.pinned.pin(group, view);
    if (pin == null || !pin.span().equals(span) || pin.keepMillis() != keepMillis) {
      var _ =
          store
              .pinned
              .pin(group, view, indexId, span, depth, keepMillis)
              .thenRun(() -> fillIfNeeded(group, view));
    } else {
      fillIfNeeded(group, view);
    }
  }

  private void fillIfNeeded(int group, long view) {
    Pin pin = store.pinned.pin(group, view);
    if (pin != null && !pin.isWhole()) {
      backfill.fill(group, view);
    }
  }

  /** What to throw when a search needs a version from a copy that does not cover the view. */
  ApiException lacking(int group, long view) {
    return backfill.isLost(group, view)
        ? ViewErrors.ended(
            "this scroll has expired, and some of its listings have been written since it began")
        : ViewErrors.unavailable(group);
  }

  private boolean hear(ViewsInUse told) {
    List<Integer> groups = groups();
    for (InUse each : told.pins()) {
      if (groups.contains(each.group()) && ended.getIfPresent(each.view()) == null) {
        lifetimes.hear(each.view(), each.life());
        Pin own = store.pinned.pin(each.group(), each.view());
        if (own == null || !own.span().hasEnd() || !own.covers(each.span())) {
          hold(
              each.group(),
              each.view(),
              each.indexId(),
              each.span(),
              each.depth(),
              each.keepMillis());
        }
      }
    }
    return true;
  }

  private void tick() {
    ClusterMap map = maps.current();
    var over = new HashSet<>(lifetimes.tick());
    Map<Integer, List<InUse>> news = new TreeMap<>();
    for (int group : store.pinned.groups()) {
      Collection<Pin> pins = store.pinned.pins(group);
      GroupState state = store.state(group); // After the pins, so it is at least as deep as theirs.
      for (Pin pin : pins) {
        Lifetimes.Life life = lifetimes.of(pin.view(), pin.keepMillis());
        if (map.hasDeleted(pin.indexId()) || ended.getIfPresent(pin.view()) != null) {
          over.add(pin.view());
        } else if (state != null
            && pin.span().hasEnd()
            && pin.isWhole()
            && group < map.groups().size()) {
          var use =
              new InUse(
                  group,
                  state.depth(),
                  pin.view(),
                  pin.indexId(),
                  pin.span(),
                  pin.keepMillis(),
                  life);
          Backfill.serversOf(map.group(group))
              .filter(peer -> peer != self && !life.isFading())
              .forEach(peer -> news.computeIfAbsent(peer, _ -> new ArrayList<>()).add(use));
        }
      }
    }
    unpin(over);
    if (keepsTooMuch()) {
      end(
          lifetimes.all(),
          "a server's disk had no room for the edited listings as they were at this scroll's start");
    }
    news.forEach(
        (peer, pins) -> {
          var _ = calls.call(map.server(peer).address(), new ViewsInUse(pins), ViewTiming.CALL);
        });
    sweeper.step();
  }

  private boolean keepsTooMuch() {
    long bytes = store.pinned.bytes();
    return bytes > MOST_BYTES_IF_FULL
        && switch (store.space()) {
          case AMPLE -> false;
          case LOW -> bytes > MOST_BYTES_IF_LOW;
          case FULL, EXHAUSTED -> true;
        };
  }
}
