package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import io.evenkeel.testing.KnownBug;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionNumbersTest {
  private static final IndexInfo INDEX =
      new IndexInfo(1, "jobs", Schema.define("{}".getBytes(UTF_8)), 1, 0);
  private static final ClusterMap MAP =
      new ClusterMap(1, List.of(), List.of(), List.of(INDEX), List.of());

  @TempDir Path folder;

  /** A mark is its version and a stride for each change of mapping. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noMarkOfOneIndexStandsForAVersionOfAnother(int seed) {
    var random = new SplittableRandom(seed);
    int[] newest = new int[20];
    var marks = new BitSet();
    var root = new VersionNumbers(folder.resolve("0"));
    for (int step = 1; step <= 20_000; step++) {
      if (step % 1000 == 0) {
        var heir = new VersionNumbers(folder.resolve(Integer.toString(step)));
        heir.heard(root.highestRow());
        root = heir;
      }
      int index = random.nextInt(newest.length);
      newest[index] = root.after(newest[index], MAP, random);
      for (int changes = 0; changes < 64; changes++) {
        marks.set((newest[index] + changes * Statistics.VERSION_STRIDE) % ((1 << 24) - 1));
      }
    }

    assertThat(marks.cardinality()).as("the distinct marks").isEqualTo(20_000 * 64);
  }

  @Test
  @KnownBug(value = "k13-cursor-gets-other-weights", failsAt = "the distinct numbers")
  void noNumberIsGivenTwiceHoweverManyFollow() {
    var random = new SplittableRandom(1);
    var root = new VersionNumbers(folder.resolve("absent", "row"));
    var given = new BitSet();
    for (int i = 0; i < 40_000; i++) {
      given.set(root.after(1, MAP, random));
    }

    assertThat(given.cardinality()).as("the distinct numbers").isEqualTo(40_000);
  }

  @Test
  void anEditionGoesThroughTheColumnsInTurnWhateverOthersTake() {
    var random = new SplittableRandom(1);
    var root = new VersionNumbers(folder.resolve("row"));
    int[] versions = new int[Statistics.VERSION_STRIDE];
    for (int i = 0; i < versions.length; i++) {
      versions[i] = root.after(i == 0 ? 0 : versions[i - 1], MAP, random);
      root.after(0, MAP, random);
    }

    assertThat(IntStream.of(versions).map(each -> each % Statistics.VERSION_STRIDE))
        .doesNotHaveDuplicates();
  }

  @Test
  void theHighestRowOutlastsARestart() {
    new VersionNumbers(folder.resolve("row")).heard(77);

    assertThat(new VersionNumbers(folder.resolve("row")).highestRow()).isEqualTo(77);
  }
}
