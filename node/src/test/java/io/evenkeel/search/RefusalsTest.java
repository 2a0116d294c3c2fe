package io.evenkeel.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  @Test
  void anIndexsRefusalsNameWhomItsAnswersLackUntilOneIsComplete() {
    ServerInfo away = FirstAssignment.example(3, 12, 3, 1).server(1);
    var refusals = new Refusals();

    refusals.answered(1, List.of(away));
    refusals.answered(2, List.of());
    assertThat(refusals.of(1)).hasMessageContaining("listings of [" + away.name() + "]");
    assertThat(refusals.of(2)).hasMessageContaining("too many searches");

    refusals.answered(1, List.of());
    assertThat(refusals.of(1)).hasMessageContaining("too many searches");
  }
}
