package io.evenkeel.pinned;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.Edition;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.index.View;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers the plans that name a pinned view, on one server. The search index alone says which
 * listings match now and whose they are, so each is found once, in its current version, as in any
 * search. Thread-safe.
 */
public final class PinnedSearch {
  private final RecordStore store;
  private final ViewKeeper keeper;
  private final PlacesRoom room;
  private final Readiness readiness;

  private PinnedSearch(RecordStore store, ViewKeeper keeper, PlacesRoom room, Readiness readiness) {
    this.store = store;
    this.keeper = keeper;
    this.room = room;
    this.readiness = readiness;
  }

  /** The loop reads the disk, so it must be one that nothing else uses. */
  public static PinnedSearch start(
      int self, Loop loop, Calls calls, MapSource maps, RecordStore store, ServerIndexes indexes) {
    var room = new PlacesRoom(loop, HeapShare.PINNED_PLACES.mostBytes());
    return new PinnedSearch(
        store,
        new ViewKeeper(self, loop, calls, maps, store, room::forget),
        room,
        new Readiness(store, indexes));
  }

  /** As {@link View#search}, for a plan whose post filter is {@link Node.Pinned}. */
  public void search(View shares, long indexId, ClusterMap asOf, Plan asked, AnswerWriter out) {
    var pinned = (Node.Pinned) requireNonNull(asked.postFilter());
    keeper.use(indexId, pinned.view());
    IndexInfo index = requireNonNull(asOf.index(indexId));
    Plan plan = asked.withPostFilter(pinned.filter() instanceof Node.All ? null : pinned.filter());
    if (readiness.require(shares, Edition.searched(index), pinned.view().start())) {
      shares.read(segments -> search(segments, index, asOf.ranges(), pinned, plan, out));
    } else {
      shares.search(plan, out);
    }
  }

  private void search(
      List<ShownSegment> segments,
      IndexInfo index,
      Ranges ranges,
      Node.Pinned pinned,
      Plan plan,
      AnswerWriter out) {
    PinnedView view = pinned.view();
    var before = new Node.Before(view.start(), true);
    var untouched = new ArrayList<ShownSegment>();
    var edited = new ArrayList<ShownSegment>();
    for (ShownSegment shown : segments) {
      untouched.add(narrowed(shown, before));
      ShownSegment written = shown.without(untouched.getLast().slots());
      edited.add(narrowed(narrowed(written, plan.query()), pinned.filter()));
    }
    if (filled(edited.stream()).isEmpty()) {
      Kernel.search(segments, plan, out);
      return;
    }
    room.use(
        new PlacesRoom.Key(
            view.id(), view.seal() != null, pinned.search(), Edition.searched(index).number()),
        plan,
        places -> {
          var hits = new EditedHits(edited, plan, places);
          hits.rank(new PlaceFinder(store, keeper, ranges, index, view, plan));
          if (!plan.aggs().isEmpty()) {
            Stream<ShownSegment> counted =
                IntStream.range(0, segments.size())
                    .mapToObj(i -> segments.get(i).without(hits.unmatched(i)));
            Kernel.search(filled(counted), plan.withTopN(0), out);
          }
          merge(Kernel.search(filled(untouched.stream()), plan.withoutAggs()), hits, plan, out);
        });
  }

  private static ShownSegment narrowed(ShownSegment shown, Node query) {
    return shown.with(Kernel.matching(shown, query));
  }

  private static List<ShownSegment> filled(Stream<ShownSegment> segments) {
    return segments.filter(shown -> !shown.slots().isEmpty()).toList();
  }

  private static void merge(Partial untouched, EditedHits edited, Plan plan, AnswerWriter out) {
    out.total(untouched.total() + edited.total());
    Stream.concat(untouched.hits().stream(), edited.hits().stream())
        .sorted(Hit.order(plan))
        .limit(plan.topN())
        .forEach(out::write);
  }
}
