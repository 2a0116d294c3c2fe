package io.evenkeel.index.facet;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.rank.Ranking;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermPacking;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.Hit;
import java.util.List;

/** Ranks the listings of one bucket, as the kernel ranks a search's. */
final class BucketHits {
  private BucketHits() {}

  static AggPartial.TopHits of(
      AggPlan.TopHits request,
      Matches bucket,
      List<ShownSegment> segments,
      Compiler compiler,
      Scratch scratch) {
    Plan plan = request.plan();
    List<Hit> hits = rank(plan, request.collapsed(), bucket, segments, compiler, scratch);
    List<Hit> best =
        plan.mayHideBestScore()
            ? rank(plan.forBestScore(), false, bucket, segments, compiler, scratch)
            : hits;
    float maxScore = best.isEmpty() ? Float.NaN : best.getFirst().score();
    return new AggPartial.TopHits(
        plan.sort(), plan.topN(), request.collapsed(), bucket.size(), maxScore, hits);
  }

  private static List<Hit> rank(
      Plan plan,
      boolean collapsed,
      Matches bucket,
      List<ShownSegment> segments,
      Compiler compiler,
      Scratch scratch) {
    var out = new AnswerWriter(new Glossary());
    out.begin(plan);
    if (plan.topN() > 0) {
      var ranking = new Ranking(plan, collapsed, scratch);
      for (ShownSegment shown : segments) {
        var mark = scratch.mark();
        offer(plan, bucket, shown, ranking, compiler, scratch);
        scratch.release(mark);
      }
      ranking.write(out);
    }
    out.end();
    return out.finish().read(0, plan).hits();
  }

  private static void offer(
      Plan plan,
      Matches bucket,
      ShownSegment shown,
      Ranking ranking,
      Compiler compiler,
      Scratch scratch) {
    // The bucket's listings all match, so the query is asked again only for their scores.
    Node scoring = plan.scored() ? TermPacking.packed(plan.query()) : Node.ALL;
    Node narrowing = plan.postFilter();
    Node node =
        narrowing == null
            ? scoring
            : new Node.Bool(List.of(scoring), List.of(), List.of(narrowing), List.of(), 0);
    for (Matches.Part part : bucket.parts()) {
      if (part.segment().equals(shown.segment())) {
        Clause query = compiler.compile(node, part.segment(), plan.scored());
        Slots found = scratch.sets.take();
        scratch.budget.spend(Long.bitCount(part.set().runs));
        query.match(part.set(), found);
        if (!found.isEmpty()) {
          ranking.offer(shown, query, found, found.count());
        }
      }
    }
  }
}
