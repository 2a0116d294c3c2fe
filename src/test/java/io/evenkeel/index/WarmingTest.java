package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.kernel.Habits;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmingTest {
  @TempDir Path folder;

  @Test
  void theFirstCoverOfAPhrasePrefixThatSearchesUseNeedsNoLucene() throws IOException {
    var words = List.of(new Node.Phrase.Word("w0", 0), new Node.Phrase.Word("w1", 1));
    Plan plan = Plan.of(new Node.PhrasePrefix(new Node.Phrase("body", words, 0, 2, 20)), 10);
    var random = new Random(1);
    try (var server = new IndexedServer(folder, Sample.MAPPINGS).start()) {
      for (int i = 0; i < 300; i++) {
        server.write("id" + i, Sample.random(random).json(), i % 3);
      }
      server.refresh();
      try (View view =
          server.index().open(server.current(), IndexedServer.sharesOf(List.of(0, 1)))) {
        Part own = view.parts().getFirst();
        Part cover = view.parts().getLast();
        assertThat(own.byKernel(plan)).as("a first use").isNull();
        assertThat(own.byKernel(plan)).as("a second use").isNotNull();

        Habits habits = Habits.of(own.segments().edition(), cover.segments().edition());
        while (!habits.done()) {
          habits.deriveNext(cover.segments().edition());
        }

        assertThat(cover.byKernel(plan)).isEqualTo(cover.byLucene(plan));
      }
    }
  }
}
