package io.evenkeel.rest.limits;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SearchLimitsIT extends AtTheLimits {
  static final List<String> KINDS = searchKinds(kind -> !kind.startsWith("aggregation"));

  @ParameterizedTest
  @FieldSource("KINDS")
  void aSearchIsAnsweredOrRefused(String kind) {
    trySearch(kind);
  }
}
