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
    var out = new AnswerWriter(new Glossary());
    out.begin(plan);
    if (plan.topN() > 0) {
      var ranking = new Ranking(plan, request.collapsed(), scratch);
      for (ShownSegment shown : segments) {
        var mark = scratch.mark();
        offer(plan, bucket, shown, ranking, compiler, scratch);
        scratch.release(mark);
      }
      ranking.write(out);
    }
    out.end();
    List<Hit> hits = out.finish().read(0, plan).hits();
    return new AggPartial.TopHits(
        plan.sort(), plan.topN(), request.collapsed(), bucket.size(), hits);
  }

  private static void offer(
      Plan plan,
      Matches bucket,
      ShownSegment shown,
      Ranking ranking,
      Compiler compiler,
      Scratch scratch) {
    // The bucket's listings all match, so the query is asked again only for their scores.
    Node scoring = plan.scored() ? plan.query() : Node.ALL;
    Node narrowing = plan.postFilter();
    Node node =
        narrowing == null
            ? scoring
            : new Node.Bool(List.of(scoring), List.of(), List.of(narrowing), List.of(), 0);
    Clause query = null;
    int steps = 0;
    Slots found = scratch.sets.take();
    for (Matches.Piece piece : bucket.pieces()) {
      if (!piece.segment().equals(shown.segment())) {
        continue;
      } else if (query == null) {
        query = compiler.compile(node, piece.segment(), plan.scored());
        steps = compiler.takeSteps();
      }
      if ((query.runs >>> piece.run() & 1) != 0) {
        scratch.budget.spend(steps);
        query.match(piece.run(), piece.slots(), found);
        if (!found.isEmpty()) {
          ranking.offer(shown, query, piece.run(), found, found.count());
        }
      }
    }
  }
}
