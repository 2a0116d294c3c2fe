package io.evenkeel.index.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.Memory;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class GrowingDictionaryTest {
  private static final String BYTES = "`aaaaaaaaaaaaA!@\0\1\u00e1\u007f";

  @Test
  void termsThatDifferInOneBitOrInLengthHaveDifferentNumbersEvenIfAllHashesCollide() {
    var random = new SplittableRandom(1);
    var region = new Region();
    var dictionary = new GrowingDictionary(region, 0);
    Map<String, Integer> expected = new HashMap<>();
    for (int i = 0; i < 5000; i++) {
      var text = new StringBuilder(random.nextInt(3) == 0 ? "`".repeat(18) : "a".repeat(18));
      text.setCharAt(random.nextInt(18), BYTES.charAt(random.nextInt(BYTES.length())));
      int length = random.nextInt(17);
      // The term may be followed by other bytes, or by the array's end.
      byte[] bytes = text.substring(0, random.nextInt(length + 1, 19)).getBytes(ISO_8859_1);
      dictionary.reserve(1);
      int cell = dictionary.cellOf(new BytesRef(bytes, 1, length), 7);
      int number = Memory.i32(region.start() + dictionary.placeIn(cell) + KeyEntry.NUMBER);

      expected.putIfAbsent(text.substring(1, 1 + length), expected.size());
      assertThat(number).isEqualTo(expected.get(text.substring(1, 1 + length)));
    }
    region.release();
  }
}
