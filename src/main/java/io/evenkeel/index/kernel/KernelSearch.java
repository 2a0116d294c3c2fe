package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import java.io.IOException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers plans over the listings of one edition that a selection sees. */
public final class KernelSearch {
  /** With no more matches than this beyond the hits, ranking them all is quickest. */
  private static final int FEW_MATCHES = 32;

  private final Edition edition;
  private final IntUnaryOperator ownerOfSlot;
  private final long[] visible;
  private final Window whole;

  KernelSearch(Edition edition, IntUnaryOperator ownerOfSlot, long[] visible) {
    this.edition = edition;
    this.ownerOfSlot = ownerOfSlot;
    this.visible = visible;
    this.whole = windowOf(visible, Words.toHold(edition.extent().size()));
  }

  /** Keeps a few empty words, as a window without gaps is quicker to read. */
  private static Window windowOf(long[] visible, int words) {
    long[] summary = new long[Words.toHold(words)];
    int occupied = 0;
    for (int word = 0; word < words; word++) {
      occupied += visible[word] == 0 ? 0 : 1;
    }
    for (int word = 0; word < words; word++) {
      if (visible[word] != 0 || occupied > words - words / 4) {
        Words.set(summary, word);
      }
    }
    return Window.of(summary, summary.length, new int[words]);
  }

  /** The answer that Lucene would give, or null if the plan is left to Lucene. */
  public @Nullable Partial search(Plan plan) throws IOException {
    try {
      return answer(plan);
    } catch (Declined _) {
      return null;
    }
  }

  private Partial answer(Plan plan) throws IOException, Declined {
    Scratch scratch = Scratch.reset();
    var compiler = new ClauseCompiler(edition, scratch);
    boolean scored = plan.scored() && plan.topN() > 0;
    Clause query = scored ? compiler.scored(plan.query()) : compiler.filter(plan.query());
    Window window = query.narrow(whole);
    long[] candidates = window.gather(visible, scratch);
    long[] positions = scratch.longs(window.size());
    Bitmaps.and(candidates, query.match(window, candidates), positions, window.size());
    var matches = new Matches(window, positions, scratch);
    if (matches.count() == 0) {
      return Partial.EMPTY;
    }
    List<AggPartial> facets = new Facets(edition, compiler).all(plan.aggs(), matches);
    Node postFilter = plan.postFilter();
    Matches shown = postFilter == null ? matches : matches.and(compiler.filter(postFilter));
    return new Partial(
        shown.count(), plan.topN() == 0 ? List.of() : hits(plan, query, shown), facets);
  }

  private List<Hit> hits(Plan plan, Clause query, Matches matches) throws IOException, Declined {
    var order = new HitOrder(plan, edition);
    if (matches.count() == 0) {
      return List.of();
    }
    Clause scorer = query.scorer();
    var ranking = new Ranking(plan, order, edition.table(), scorer, matches);
    if (matches.count() <= FEW_MATCHES + ranking.wanted()) {
      ranking.offerAll(matches);
    } else if (plan.sort().isEmpty() && scoresAlike(plan.query())) {
      ranking.offerTies(matches);
    } else if (order.bestScoreFirst()) {
      TopByScore.offer(matches, scorer, ranking);
    } else if (order.firstKey() instanceof SortKey.Numeric key) {
      TopByNumber.offer(matches, key, edition.derive(new NumberColumn.Of(key.field())), ranking);
    } else if (order.firstKey() instanceof SortKey.Distance key && !key.descending()) {
      TopByDistance.offer(matches, key, edition.derive(new PointColumn.Of(key.field())), ranking);
    } else {
      ranking.offerAll(matches);
    }
    return ranking.hits(ownerOfSlot);
  }

  private static boolean scoresAlike(Node node) {
    if (!(node instanceof Node.Bool bool)) {
      return node instanceof Node.Constant || ClauseCompiler.isFilter(node);
    }
    boolean alike = bool.should().isEmpty();
    for (int i = 0; alike && i < bool.must().size(); i++) {
      alike = scoresAlike(bool.must().get(i));
    }
    return alike;
  }
}
