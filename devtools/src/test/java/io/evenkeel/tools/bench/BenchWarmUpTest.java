package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.corpus.Corpus;
import org.junit.jupiter.api.Test;

class BenchWarmUpTest {
  @Test
  void everyAnswerOfTheStandInPassesTheChecks() {
    Step step = new BenchWarmUp(new Corpus(1, 1_000_000, 40)).run(0.4);

    assertThat(step.problems()).isEmpty();
    assertThat(step.count(Outcome.CORRECT)).isPositive().isEqualTo(step.searches());
  }
}
