package io.evenkeel.query.parse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class WildcardsTest {
  @Test
  void aStarMayEndAWordUnderANormalizerThatDropsSigns() {
    UnaryOperator<String> normalizer =
        text -> text.replaceAll("[^\\w ]", "").replaceAll("\\bsr\\b", "senior");

    assertThat(Wildcards.normalized("*sr.*", normalizer)).containsExactly("*sr*", "*senior*");
    assertThat(Wildcards.normalized("**vet*", normalizer)).containsExactly("**vet*");
  }
}
