package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrdersTest {
  @Test
  void aWordThatNothingCanLevelIsALapseForAsLongAsThePromiseIsBroken() {
    assertThat(namingAWordAt(1.63f).lapse()).isEqualTo(new Lapse(List.of(), List.of("nurse")));
    assertThat(namingAWordAt(1.3f).lapse()).isNull();
  }

  private static Orders namingAWordAt(float worstRatio) {
    return new Orders(List.of(), Map.of(), Map.of(1L, "nurse"), worstRatio, 0);
  }
}
