package io.evenkeel.index.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.Slots;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldersTest {
  @ParameterizedTest(name = "one slot in {0}")
  @ValueSource(ints = {1, 2, 30, 300})
  void aCopyRanksTheSlotsThatItHadWhateverComesLater(int oneIn) {
    var random = new Random(oneIn);
    var holders = new Holders();
    var plain = new BitSet();
    Holders copy = holders.copy();
    for (int slot = 0; slot < Slots.RUN; slot++) {
      if (random.nextInt(oneIn) == 0) {
        holders.add(slot);
        if (slot < 3000) {
          plain.set(slot);
          copy = holders.copy();
        }
      }
    }
    for (int slot = 0; slot <= Slots.RUN; slot++) {
      assertThat(copy.has(slot)).isEqualTo(plain.get(slot));
      assertThat(copy.rank(slot)).isEqualTo(plain.get(0, slot).cardinality());
    }
  }
}
