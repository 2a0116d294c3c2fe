package io.evenkeel.rest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Health;
import io.evenkeel.placement.bank.Lapse;
import java.util.List;
import org.junit.jupiter.api.Test;

class BalancesTest {
  @Test
  void healthThatIsYellowForWordsWaitsAsLongForTheirNamesAsGreenDoes() {
    var green = new Health(Health.Status.GREEN, List.of(), 1, 1, 0, 0);
    Health uneven = green.with(Health.Status.YELLOW, Lapse.OF_WORDS + "nurse.");
    Health down = green.with(Health.Status.YELLOW, "Down: server-0.");

    assertThat(Balances.patienceForWords(uneven))
        .isEqualTo(Balances.patienceForWords(green))
        .isGreaterThan(Balances.patienceForWords(down));
  }
}
