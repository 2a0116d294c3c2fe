package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CursorsTest {
  private static final float SCORE = 7.654321f;
  private static final int VERSION = 0xFFFFFF;

  @Test
  void aScoreSentBackAsTextGivesTheVersionAndTheExactScore() {
    var hit = new Hit("a", 0, 1, 1, 0, SCORE, List.of(SortValue.ofDouble(SCORE)));
    double shown = Cursors.marked(after(0), hit, VERSION).sort().getFirst().asDouble();

    Plan next = after(Double.parseDouble(Double.toString(shown)));

    assertThat(Cursors.markIn(next)).isEqualTo(VERSION);
    assertThat(Cursors.unmarked(next).after()).isEqualTo(hit.sort());
  }

  @Test
  void aScoreCopiedFromTheHitItselfStillPages() {
    Plan next = after(7.654321);
    assertThat(Cursors.markIn(next)).isZero();
    assertThat(Cursors.unmarked(next).after()).containsExactly(SortValue.ofDouble(SCORE));
  }

  @Test
  void noScoreThatIsPrintedAsAFloatIsTakenForAMark() {
    new SplittableRandom(1)
        .doubles(10_000, 0.01, 50)
        .map(score -> Double.parseDouble(Float.toString((float) score)))
        .forEach(score -> assertThat(Cursors.markIn(after(score))).isZero());
  }

  private static Plan after(double score) {
    return new Plan(
        Node.ALL,
        null,
        List.of(new SortKey.Score(true)),
        List.of(SortValue.ofDouble(score)),
        10,
        true,
        List.of());
  }
}
