package io.evenkeel.tools.bench.oracle;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds listings against many searches at once, making each only once. Confined to one thread. */
final class BatchMatcher {
  private final Corpus corpus;
  private final WriteTimes ledger;
  private final List<Bounds> bounds;

  BatchMatcher(Corpus corpus, WriteTimes ledger, ExpectedOrder ranking, List<TimedReply> answers) {
    this.corpus = corpus;
    this.ledger = ledger;
    bounds = answers.stream().map(answer -> new Bounds(answer, ranking)).toList();
  }

  void add(long number) {
    if (!ledger.untouched(number)) {
      addWritten(number);
      return;
    }
    var only = new Candidate(corpus.job(number));
    for (Bounds each : bounds) {
      if (only.mayMatch(each.answer().search())) {
        each.add(List.of(only), true);
      }
    }
  }

  void addAll(BatchMatcher other) {
    for (int i = 0; i < bounds.size(); i++) {
      bounds.get(i).addAll(other.bounds.get(i));
    }
  }

  List<Verdict> verdicts(Function<JsonNode, @Nullable Advert> identify) {
    return bounds.stream()
        .map(each -> each.judge(hit -> new Candidate(requireNonNull(identify.apply(hit)))))
        .toList();
  }

  private void addWritten(long number) {
    var made = new HashMap<Long, Candidate>();
    var matching = new ArrayList<Candidate>();
    for (Bounds each : bounds) {
      List<Long> revisions = ledger.visibleRevisions(number, each.answer());
      matching.clear();
      for (long revision : revisions) {
        if (revision != WriteTimes.ABSENT) {
          var candidate = made.computeIfAbsent(revision, r -> new Candidate(corpus.job(number, r)));
          if (candidate.mayMatch(each.answer().search())) {
            matching.add(candidate);
          }
        }
      }
      if (!matching.isEmpty()) {
        each.add(matching, matching.size() == revisions.size());
      }
    }
  }
}
