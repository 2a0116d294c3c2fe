package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SmallMapTest {
  @Test
  void behavesAsALinkedHashMapAtEverySize() {
    var random = new Random(1);
    for (int keys = 1; keys < 60; keys++) {
      Map<String, Integer> small = new SmallMap<>();
      Map<String, Integer> model = new LinkedHashMap<>();
      for (int step = 0; step < 200; step++) {
        String key = "key-" + random.nextInt(keys);
        int value = random.nextInt(10);
        Function<Map<String, Integer>, @Nullable Object> action =
            switch (random.nextInt(7)) {
              case 0 -> map -> map.remove(key);
              case 1 -> map -> map.get(key);
              case 2 -> map -> map.containsKey(key);
              case 3 -> map -> map.values().removeIf(each -> each == value);
              default -> map -> map.put(key, value);
            };

        assertThat(action.apply(small)).isEqualTo(action.apply(model));
        assertThat(List.copyOf(small.entrySet())).isEqualTo(List.copyOf(model.entrySet()));
        assertThat(small).hasSameSizeAs(model);
      }
    }
  }
}
