package io.evenkeel.pinned;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.evenkeel.index.Edition;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.index.Share;
import io.evenkeel.index.View;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.RecordStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Answers the plans that name a pinned view, on one server. The search index alone says which
 * listings match now and whose they are, so each is found once, in its current version, as in any
 * search. Thread-safe.
 */
public final class PinnedSearch {
  private interface VacancySearch {
    List<Hit> find(Vacancies known, List<ShownSegment> untouched);
  }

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
  public void search(
      View shown, List<Share> shares, long indexId, ClusterMap asOf, Plan asked, AnswerWriter out) {
    var pinned = (Node.Pinned) requireNonNull(asked.postFilter());
    keeper.use(indexId, pinned.view());
    IndexInfo index = requireNonNull(asOf.index(indexId));
    Node.InView then =
        pinned.filter() instanceof Node.InView own
            ? own
            : new Node.InView(asked.query(), pinned.filter());
    Plan plan = asked.withPostFilter(then.filter() instanceof Node.All ? null : then.filter());
    if (readiness.require(shown, Edition.searched(index), pinned.view().start())) {
      var finder =
          new PlaceFinder(
              store, keeper, asOf.ranges(), index, pinned.view(), plan.withQuery(then.query()));
      VacancySearch vacancies =
          (known, untouched) -> known.of(shares, asOf, shown.progress(), untouched, finder);
      shown.read(segments -> search(segments, plan, finder, vacancies, pinned, out));
    } else {
      shown.search(plan, out);
    }
  }

  private void search(
      List<ShownSegment> all,
      Plan plan,
      PlaceFinder finder,
      VacancySearch vacancies,
      Node.Pinned pinned,
      AnswerWriter out) {
    Node postFilter = requireNonNullElse(plan.postFilter(), Node.ALL);
    PinnedView view = pinned.view();
    var before = new Node.Before(view.start(), true);
    List<ShownSegment> untouched = Lists.map(all, shown -> narrowed(shown, before));
    UnaryOperator<List<ShownSegment>> writtenIn =
        parts -> without(parts, part -> untouched.get(part).slots());
    UnaryOperator<List<ShownSegment>> matching =
        parts -> Lists.map(parts, shown -> narrowed(narrowed(shown, plan.query()), postFilter));
    List<ShownSegment> segments = all;
    List<ShownSegment> written = writtenIn.apply(all);
    List<ShownSegment> edited;
    try {
      edited = matching.apply(written);
    } catch (ApiException e) {
      if (e.status() != 400) {
        throw e;
      }
      // A script may have failed on a listing that is none of the view's.
      List<ShownSegment> foreign =
          notInView(written, hasGlobalFacet(plan) ? Node.ALL : finder.plan().query(), finder);
      segments = without(all, part -> foreign.get(part).slots());
      written = writtenIn.apply(segments);
      edited = matching.apply(written);
    }
    List<ShownSegment> ranked = edited;
    if (!pinned.byPosition() && filled(plan.aggs().isEmpty() ? edited : written).isEmpty()) {
      Kernel.search(segments, plan, out);
      return;
    }
    if (!plan.aggs().isEmpty()) {
      writeFacets(segments, written, plan.withTopN(0), finder, out);
    }
    room.use(
        keyOf(finder, pinned.search()),
        plan,
        places -> {
          var hits = new EditedHits(ranked, plan, places);
          hits.rank(finder);
          List<Hit> vacant =
              pinned.byPosition() ? vacancies.find(places.vacancies, untouched) : List.of();
          Partial found = Kernel.search(filled(untouched), plan.withoutAggs());
          out.total(
              found.total() + (pinned.byPosition() ? vacant.size() : hits.total()),
              found.total() + vacant.size() + hits.total());
          write(Stream.of(found.hits(), hits.hits(), vacant), plan, out);
        });
  }

  /**
   * Facets count the listings that match the query, now and in the view, whatever the post filter
   * says. A global one counts all that the view had.
   */
  private void writeFacets(
      List<ShownSegment> segments,
      List<ShownSegment> written,
      Plan plan,
      PlaceFinder finder,
      AnswerWriter out) {
    List<ShownSegment> matches = Lists.map(written, shown -> narrowed(shown, plan.query()));
    List<ShownSegment> newMatches = notInView(matches, finder.plan().query(), finder);
    if (!hasGlobalFacet(plan)) {
      Kernel.search(filled(without(segments, part -> newMatches.get(part).slots())), plan, out);
      return;
    }
    List<ShownSegment> created = notInView(written, Node.ALL, finder);
    var editedIn = new ArrayList<String>();
    var buffer = new BytesRefBuilder();
    for (ShownSegment shown : without(newMatches, part -> created.get(part).slots())) {
      for (int slot = shown.slots().next(0); slot >= 0; slot = shown.slots().next(slot + 1)) {
        editedIn.add(shown.segment().id(slot, buffer).utf8ToString());
      }
    }
    Kernel.search(
        filled(without(segments, part -> created.get(part).slots())),
        plan.within(Nodes.not(Nodes.ids(editedIn))),
        out);
  }

  private static boolean hasGlobalFacet(Plan plan) {
    return plan.aggs().stream().anyMatch(AggPlan.Global.class::isInstance);
  }

  /** Those of the written listings that did not match a query in the view. */
  private List<ShownSegment> notInView(List<ShownSegment> matches, Node query, PlaceFinder finder) {
    var plan = new Plan(query, null, List.of(), List.of(), 1, false, List.of());
    var unmatched = new ArrayList<ShownSegment>();
    room.use(
        keyOf(finder, Views.hashOf(plan)),
        plan,
        places -> {
          var hits = new EditedHits(matches, plan, places);
          hits.rank(finder.withPlan(plan));
          for (int part = 0; part < matches.size(); part++) {
            unmatched.add(matches.get(part).with(hits.unmatched(part)));
          }
        });
    return unmatched;
  }

  private static PlacesRoom.Key keyOf(PlaceFinder finder, long search) {
    PinnedView view = finder.view();
    return new PlacesRoom.Key(
        view.id(), view.seal() != null, search, Edition.searched(finder.index()).number());
  }

  private static List<ShownSegment> without(List<ShownSegment> parts, IntFunction<Slots> slots) {
    return IntStream.range(0, parts.size())
        .mapToObj(part -> parts.get(part).without(slots.apply(part)))
        .toList();
  }

  private static ShownSegment narrowed(ShownSegment shown, Node query) {
    return shown.with(Kernel.matching(shown, query));
  }

  private static List<ShownSegment> filled(List<ShownSegment> segments) {
    return segments.stream().filter(shown -> !shown.slots().isEmpty()).toList();
  }

  private static void write(Stream<Collection<Hit>> parts, Plan plan, AnswerWriter out) {
    List<Hit> first =
        parts
            .flatMap(Collection::stream)
            .sorted(Hit.order(plan))
            .limit(2L * plan.topN()) // A listing is there twice at most.
            .toList();
    Hit.onePerListing(first).stream().limit(plan.topN()).forEach(out::write);
  }
}
