package io.evenkeel.tools.bench.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.corpus.Search;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;

/** One search's answer from its sure matches, and from its possible ones. Not thread-safe. */
final class Bounds {
  private final TimedReply answer;
  private final Search search;
  private final ExpectedOrder ranking;
  private final List<FacetBounds> facets;
  private final PriorityQueue<Double> bestSure = new PriorityQueue<>();
  private final PriorityQueue<Double> bestPossible = new PriorityQueue<>();
  private long sure;
  private long possible;

  Bounds(TimedReply answer, ExpectedOrder ranking) {
    this.answer = answer;
    this.search = answer.search();
    this.ranking = ranking;
    facets = search.facets().stream().map(FacetBounds::new).toList();
  }

  TimedReply answer() {
    return answer;
  }

  /** Counts one listing, given its visible revisions that may match, and whether those are all. */
  void add(List<Candidate> matching, boolean all) {
    boolean isSure = all;
    boolean surelyAHit = true;
    double lowest = Double.POSITIVE_INFINITY;
    double highest = Double.NEGATIVE_INFINITY;
    for (Candidate candidate : matching) {
      isSure &= candidate.mustMatch(search);
      surelyAHit &= candidate.followsCursor(search);
      if (candidate.followsCursor(search)) {
        double key = ranking.key(search, candidate);
        lowest = Math.min(lowest, key);
        highest = Math.max(highest, key);
      }
    }
    possible++;
    sure += isSure ? 1 : 0;
    if (lowest <= highest) {
      offer(bestPossible, highest);
    }
    if (isSure && surelyAHit) {
      offer(bestSure, lowest);
    }
    for (FacetBounds facet : facets) {
      facet.add(matching, isSure);
    }
  }

  void addAll(Bounds other) {
    sure += other.sure;
    possible += other.possible;
    other.bestSure.forEach(key -> offer(bestSure, key));
    other.bestPossible.forEach(key -> offer(bestPossible, key));
    for (int i = 0; i < facets.size(); i++) {
      facets.get(i).addAll(other.facets.get(i));
    }
  }

  Verdict judge(Function<JsonNode, Candidate> identify) {
    long total = TimedReply.total(answer.body());
    if (total < sure || total > possible) {
      return Verdict.wrong("the total is %d, not %d to %d".formatted(total, sure, possible));
    }
    JsonNode aggregations = answer.body().path("aggregations");
    return facets.stream()
        .flatMap(facet -> facet.fault(aggregations).stream())
        .findFirst()
        .or(() -> faultInHits(identify))
        .map(Verdict::wrong)
        .orElse(Verdict.CORRECT);
  }

  /** Compares keys position by position, so that any order of ties is right. */
  private Optional<String> faultInHits(Function<JsonNode, Candidate> identify) {
    List<Double> floors = page(bestSure);
    List<Double> ceilings = page(bestPossible);
    int count = answer.hits().size();
    if (count < floors.size() || count > ceilings.size()) {
      return Optional.of("%d hits, not %d to %d".formatted(count, floors.size(), ceilings.size()));
    }
    for (int i = 0; i < count; i++) {
      Candidate hit = identify.apply(answer.hits().get(i));
      double key = ranking.key(search, hit);
      double floor = i < floors.size() ? floors.get(i) : 0;
      if (!ranking.mayPrecede(search, key, floor)
          || !ranking.mayPrecede(search, ceilings.get(i), key)) {
        return Optional.of(
            "hit %d, %s, ranks by %.2f, where %.2f to %.2f belongs"
                .formatted(i + 1, hit.job().id(), key, floor, ceilings.get(i)));
      }
    }
    return Optional.empty();
  }

  private List<Double> page(PriorityQueue<Double> best) {
    return best.stream().sorted(Comparator.reverseOrder()).skip(search.from()).toList();
  }

  private void offer(PriorityQueue<Double> best, double key) {
    if (best.size() < search.from() + search.size()) {
      best.add(key);
    } else if (!best.isEmpty() && key > best.element()) {
      best.remove();
      best.add(key);
    }
  }
}
