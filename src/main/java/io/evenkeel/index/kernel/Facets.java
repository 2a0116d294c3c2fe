package io.evenkeel.index.kernel;

import io.evenkeel.index.lucene.TermBuckets;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.LuceneLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Computes one search's aggregations. */
final class Facets {
  private final Edition edition;
  private final ClauseCompiler compiler;

  Facets(Edition edition, ClauseCompiler compiler) {
    this.edition = edition;
    this.compiler = compiler;
  }

  /** One result per plan, or none at all if there are no matches. */
  List<AggPartial> all(List<AggPlan> plans, Matches matches) throws IOException, Declined {
    if (plans.isEmpty() || matches.count() == 0) {
      return List.of();
    }
    List<AggPartial> results = new ArrayList<>(plans.size());
    for (AggPlan plan : plans) {
      results.add(
          switch (plan) {
            case AggPlan.Terms terms -> terms(terms, matches);
            case AggPlan.Ranges ranges -> buckets(clauses(ranges), ranges.subs(), matches);
            case AggPlan.Filters filters -> buckets(clauses(filters), filters.subs(), matches);
            case AggPlan.Stats stats -> stats(stats, matches);
          });
    }
    return results;
  }

  private List<Clause> clauses(AggPlan.Ranges plan) throws IOException, Declined {
    List<Clause> clauses = new ArrayList<>();
    for (AggPlan.Range range : plan.ranges()) {
      clauses.add(compiler.range(plan.field(), range.min(), range.max()));
    }
    return clauses;
  }

  private List<Clause> clauses(AggPlan.Filters plan) throws IOException, Declined {
    List<Clause> clauses = new ArrayList<>();
    for (Node filter : plan.filters()) {
      clauses.add(compiler.filter(filter));
    }
    return clauses;
  }

  private AggPartial.Buckets buckets(List<Clause> clauses, List<AggPlan> subs, Matches matches)
      throws IOException, Declined {
    long[] counts = new long[clauses.size()];
    List<List<AggPartial>> subResults = new ArrayList<>();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (subs.isEmpty()) {
        counts[bucket] = matches.countAlso(clauses.get(bucket));
      } else {
        Matches members = matches.and(clauses.get(bucket));
        counts[bucket] = members.count();
        subResults.add(all(subs, members));
      }
    }
    return new AggPartial.Buckets(counts, subResults);
  }

  private AggPartial terms(AggPlan.Terms plan, Matches matches) throws IOException, Declined {
    if (plan.numeric()) {
      throw new Declined("a terms aggregation on numbers");
    }
    KeywordColumn column = edition.derive(new KeywordColumn.Of(plan.field()));
    AggPartial.Terms kept = column.count(matches).limit(plan);
    if (plan.subs().isEmpty()) {
      return kept;
    }
    List<Clause> clauses = new ArrayList<>();
    for (String key : kept.keys()) {
      clauses.add(compiler.anyTerm(new Node.TermSet(plan.field(), List.of(key))));
    }
    return TermBuckets.withSubs(kept, buckets(clauses, plan.subs(), matches));
  }

  private AggPartial stats(AggPlan.Stats plan, Matches matches) throws IOException, Declined {
    SlotValues values = edition.derive(new NumberColumn.Of(plan.field())).values();
    var summary = new DoubleSummaryStatistics();
    int[] slots = matches.slots();
    for (int i = 0; i < matches.count(); i++) {
      for (long value : values.all(slots[i])) {
        summary.accept(LuceneLayout.toDouble(value, plan.floating()));
      }
    }
    return new AggPartial.Stats(
        summary.getCount(), summary.getMin(), summary.getMax(), summary.getSum());
  }
}
