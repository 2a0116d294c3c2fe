package io.evenkeel.index.kernel;

import io.evenkeel.index.facet.Facets;
import io.evenkeel.index.facet.KeywordCounter;
import io.evenkeel.index.facet.Matches;
import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Lookups;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.rank.CursorFilter;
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
  private final KeywordCounter keywords = new KeywordCounter();

  private Kernel() {}

  /** Makes the next few searches quicker, by fetching what all of them will look up. */
  public static void expect(List<ShownSegment> segments, List<Plan> plans) {
    new Lookups(plans).fetch(segments, OWN.get().scratch.buffer.lines);
  }

  /** Writes the total, the hits and the aggregations. It is quickest with the largest first. */
  public static void search(List<ShownSegment> segments, Plan plan, AnswerWriter out) {
    Kernel kernel = OWN.get();
    try {
      kernel.run(segments, plan, out);
    } finally {
      kernel.scratch.clear();
      kernel.matches.clear();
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
    var out = new AnswerWriter(new Glossary());
    out.begin(plan);
    Plan sent = PlanCodec.decode(PlanCodec.encode(plan));
    expect(segments, List.of(sent));
    search(segments, sent, out);
    out.end();
    PackedAnswers answers = out.finish();
    return answers.read(answers.offsets(1)[0], plan);
  }

  private void run(List<ShownSegment> segments, Plan plan, AnswerWriter out) {

    var compiler = new Compiler(scratch);
    Ranking ranking = plan.topN() == 0 ? null : new Ranking(plan, scratch);
    long total = 0;
    for (int i = 0; i < segments.size(); i++) {
      total += search(segments.get(i), plan, compiler, ranking);
    }
    out.total(total);
    if (ranking != null) {
      ranking.write(out);
    }
    if (!plan.aggs().isEmpty()) {
      new Facets(segments, compiler, scratch, keywords, out).writeAll(plan.aggs(), matches);
    }
  }

  private int search(ShownSegment shown, Plan plan, Compiler compiler, @Nullable Ranking ranking) {
    Segment segment = shown.segment();
    Slots forFacets = plan.aggs().isEmpty() ? null : scratch.sets.take();
    var mark = scratch.mark();
    Clause query = compiler.compile(plan.query(), segment, plan.scored() && ranking != null);
    Slots found = scratch.sets.take();
    query.match(shown.slots(), found);
    int count = found.count();
    if (count > 0 && forFacets != null) {
      forFacets.set(found);
      matches.add(segment, forFacets, count);
    }
    Node postFilter = plan.postFilter();
    if (count > 0 && postFilter != null) {
      compiler.compile(postFilter, segment, false).match(found, found);
      count = found.count();
    }
    if (count > 0 && postFilter instanceof Node.PastCursor && !plan.after().isEmpty()) {
      new CursorFilter(plan, segment, query, scratch).match(found, found);
      count = found.count();
    }
    if (count > 0 && ranking != null) {
      ranking.offer(shown, query, found, count);
    }
    scratch.release(mark);
    return count;
  }
}
