package io.evenkeel.placement.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentWordsTest {
  @Test
  void theLargestListingsKeepWithinASmallHeap() throws IOException {
    SmallHeap.assertRuns(48, Largest.class);
  }

  static final class Largest {
    private Largest() {}

    public static void main(String[] args) {
      var recent = new RecentWords();
      for (int listing = 0; listing < 40; listing++) {
        recent.note(WordChange.adding(LongStream.range(0, 400_000).toArray()));
      }
      assertThat(recent.onlyAdd()).isTrue();
    }
  }
}
