package io.evenkeel.index.kernel;

import io.evenkeel.index.facet.Facets;
import io.evenkeel.index.facet.KeywordCounter;
import io.evenkeel.index.facet.Matches;
import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.rank.Ranking;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.Partial;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a plan over some segments, a run at a time. Each thread has one. */
public final class Kernel {
  private static final ThreadLocal<Kernel> OWN = ThreadLocal.withInitial(Kernel::new);

  private final Scratch scratch = new Scratch();
  private final Matches matches = new Matches();
  private final KeywordCounter keywords = new KeywordCounter();
  private final Slots room = new Slots();

  private Kernel() {}

  /** Writes the total, the hits and the aggregations. It is quickest with the largest first. */
  public static void search(List<ShownSegment> segments, Plan plan, AnswerWriter out) {
    OWN.get().run(segments, plan, out);
  }

  /** The same as objects. */
  public static Partial search(List<ShownSegment> segments, Plan plan) {
    var out = new AnswerWriter(new Glossary());
    out.begin(plan);
    search(segments, plan, out);
    out.end();
    PackedAnswers answers = out.finish();
    return answers.read(answers.offsets(1)[0], plan);
  }

  private void run(List<ShownSegment> segments, Plan plan, AnswerWriter out) {
    scratch.clear();
    matches.clear();
    var compiler = new Compiler(scratch);
    Ranking ranking = plan.topN() == 0 ? null : new Ranking(plan, scratch);
    long total = 0;
    for (int i = 0; i < segments.size(); i++) {
      var mark = scratch.mark();
      total += search(segments.get(i), plan, compiler, ranking);
      scratch.release(mark);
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
    Clause query = compiler.compile(plan.query(), segment, plan.scored() && ranking != null);
    Node narrowing = plan.postFilter();
    Clause postFilter = narrowing == null ? null : compiler.compile(narrowing, segment, false);
    int steps = compiler.takeSteps();
    Slots found = scratch.sets.take();
    int total = 0;
    for (long runs = query.runs & shown.runs(); runs != 0; runs &= runs - 1) {
      int run = Long.numberOfTrailingZeros(runs);
      scratch.budget.spend(steps);
      query.match(run, shown.run(run, room), found);
      int count = found.count();
      if (count > 0 && !plan.aggs().isEmpty()) {
        matches.addCopy(segment, run, found, count);
      }
      if (count > 0 && postFilter != null) {
        found.summary &= -(postFilter.runs >>> run & 1);
        postFilter.match(run, found, found);
        count = found.count();
      }
      total += count;
      if (count > 0 && ranking != null) {
        ranking.offer(shown, query, run, found, count);
      }
    }
    return total;
  }
}
