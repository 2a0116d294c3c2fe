package io.evenkeel.index.kernel;

import io.evenkeel.index.facet.Facets;
import io.evenkeel.index.facet.KeywordCounter;
import io.evenkeel.index.facet.Matches;
import io.evenkeel.index.kernel.Recall.Found;
import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Lookups;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.index.rank.CursorFilter;
import io.evenkeel.index.rank.KnownOrder;
import io.evenkeel.index.rank.Ranking;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.Partial;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a plan over some segments. Each thread has one. */
public final class Kernel {
  private static final ThreadLocal<Kernel> OWN = ThreadLocal.withInitial(Kernel::new);

  private final Scratch scratch = new Scratch();
  private final Matches matches = new Matches();
  private final KeywordCounter keywords = new KeywordCounter(scratch);

  private Kernel() {}

  /**
   * Makes the next few searches quicker, by fetching what those with a radius will look up. Any
   * other reads so much that it would push the next one's lines out, so it fetches for itself.
   */
  public static void expect(List<ShownSegment> segments, List<Plan> plans) {
    var lookups = new Lookups();
    for (int i = 0; i < plans.size(); i++) {
      if (hasRadius(plans.get(i).query())) {
        lookups.add(plans.get(i).query());
      }
    }
    lookups.fetch(segments, OWN.get().scratch.buffer.lines);
  }

  /** That of this thread's searches. */
  public static SearchBudget budget() {
    return OWN.get().scratch.budget;
  }

  static boolean hasRadius(Node query) {
    List<Node> filters = query instanceof Node.Bool bool ? bool.filter() : List.of();
    for (int i = 0; i < filters.size(); i++) {
      if (filters.get(i) instanceof Node.Distance) {
        return true;
      }
    }
    return false;
  }

  /** Writes the total, the hits and the aggregations. It is quickest with the largest first. */
  public static void search(List<ShownSegment> segments, Plan plan, AnswerWriter out) {
    search(segments, plan, null, out);
  }

  /** Gives the same answer, sooner if the query or its words have come before. */
  public static void search(
      List<ShownSegment> segments, Plan plan, @Nullable Reuse reuse, AnswerWriter out) {
    Kernel kernel = OWN.get();
    try {
      Recall recall = reuse == null ? null : Recall.of(reuse, plan, segments);
      kernel.run(segments, plan, recall, out);
      if (recall != null) {
        recall.end();
      }
    } finally {
      kernel.scratch.clear();
      kernel.matches.clear();
      kernel.keywords.clear();
    }
  }

  /** The slots of a segment that a query matches. */
  public static Slots matching(ShownSegment shown, Node query) {
    var matching = new Slots(shown.segment().size());
    if (shown.slots().isEmpty()) {
      return matching;
    }
    Scratch scratch = OWN.get().scratch;
    try {
      Slots found = scratch.sets.take();
      new Compiler(scratch).compile(query, shown.segment(), false).match(shown.slots(), found);
      matching.set(found);
      return matching;
    } finally {
      scratch.clear();
    }
  }

  /** A search's answer as objects. */
  public static Partial search(List<ShownSegment> segments, Plan plan) {
    return search(segments, plan, (Reuse) null);
  }

  public static Partial search(List<ShownSegment> segments, Plan plan, @Nullable Reuse reuse) {
    var out = new AnswerWriter(new Glossary());
    out.begin(plan);
    Plan sent = PlanCodec.decode(PlanCodec.encode(plan));
    expect(segments, List.of(sent));
    search(segments, sent, reuse, out);
    out.end();
    PackedAnswers answers = out.finish();
    return answers.read(answers.offsets(1)[0], plan);
  }

  private void run(
      List<ShownSegment> segments, Plan plan, @Nullable Recall recall, AnswerWriter out) {

    var compiler = new Compiler(scratch);
    if (!hasRadius(plan.query())) {
      var lookups = new Lookups();
      lookups.add(plan.query());
      lookups.fetch(segments, scratch.buffer.lines);
    }
    List<ShownSegment> ordered = Ranking.likelyFirst(plan, segments);
    // This comes first, since it may use a ranking of its own.
    @Nullable Found[] known = new Found[segments.size()];
    for (int i = 0; recall != null && i < known.length; i++) {
      known[i] = recall.find(ordered.get(i), compiler, scratch);
    }
    Ranking ranking = plan.topN() == 0 ? null : new Ranking(plan, scratch);
    long total = 0;
    for (int i = 0; i < segments.size(); i++) {
      total += search(ordered.get(i), plan, known[i], compiler, ranking);
    }
    out.total(total);
    if (ranking != null) {
      ranking.write(out);
    }
    if (!plan.aggs().isEmpty()) {
      new Facets(segments, compiler, scratch, keywords, out).writeAll(plan.aggs(), matches);
    }
  }

  private int search(
      ShownSegment shown,
      Plan plan,
      @Nullable Found recalled,
      Compiler compiler,
      @Nullable Ranking ranking) {
    Segment segment = shown.segment();
    boolean scored = plan.scored() && ranking != null;
    Slots forFacets = plan.aggs().isEmpty() ? null : scratch.sets.take();
    var mark = scratch.mark();
    Slots found = scratch.sets.take();
    Clause query;
    if (recalled == null) {
      query = compiler.compile(plan.query(), segment, scored);
      query.match(shown.slots(), found);
    } else {
      query = Clause.ALL;
      recalled.known().slots.copyTo(found);
      found.setAnd(found, shown.slots());
      narrow(found, recalled.rest(), segment, compiler);
    }
    int count = found.count();
    if (count > 0 && forFacets != null) {
      forFacets.set(found);
      matches.add(segment, forFacets, count, recalled == null ? null : recalled.known().counts);
    }
    if (plan.postFilter() != null) {
      narrow(found, plan.postFilter(), segment, compiler);
      count = found.count();
    }
    if (count > 0 && plan.postFilter() instanceof Node.PastCursor && !plan.after().isEmpty()) {
      new CursorFilter(plan, segment, query, scratch).match(found, found);
      count = found.count();
    }
    KnownOrder order = recalled == null ? null : recalled.known().order(plan);
    if (count > 0
        && ranking != null
        && (order == null || !ranking.offerKnown(shown, order, found, count))) {
      if (recalled != null && scored) {
        query = compiler.compile(recalled.query(), segment, true);
        query.match(found, found); // A clause scores only what it has matched.
      }
      ranking.offer(shown, query, found, count);
    }
    scratch.release(mark);
    return count;
  }

  private static void narrow(Slots slots, @Nullable Node filter, Segment in, Compiler compiler) {
    if (filter != null && !slots.isEmpty()) {
      compiler.compile(filter, in, false).match(slots, slots);
    }
  }
}
