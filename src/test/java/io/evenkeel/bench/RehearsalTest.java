package io.evenkeel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.bench.oracle.Verdict.Outcome;
import io.evenkeel.corpus.Corpus;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void everyAnswerOfTheStandInPassesTheChecks() {
    Step step = new Rehearsal(new Corpus(1, 1_000_000, 40)).run(0.4);

    assertThat(step.problems()).isEmpty();
    assertThat(step.count(Outcome.CORRECT)).isPositive().isEqualTo(step.searches());
  }
}
