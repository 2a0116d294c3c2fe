package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Health is yellow for as long as the bank has a lapse. */
class LateServerTest {
  private static final int SERVERS = 5;
  private static final int WORDS = 400;

  /** It takes an unlucky word, which only some seeds have. */
  @Test
  void aLapseEndsOnALevelClusterAtRest() {
    List<Integer> yellow =
        IntStream.range(0, 16).filter(LateServerTest::staysYellow).boxed().toList();

    assertThat(yellow).as("the seeds that stay yellow").isEmpty();
  }

  private static boolean staysYellow(int seed) {
    var random = new Random(seed);
    int[][] counts = new int[SERVERS][WORDS + 1];
    for (int[] own : counts) {
      for (int word = 1; word <= WORDS; word++) {
        own[word] = 44 + word % 16 + random.nextInt(7);
      }
    }
    var servers = new Servers(seed, counts);
    servers.settle();
    for (int delete = 0; delete < 150; delete++) {
      Claim claim = Claim.losing(random.longs(16, 1, WORDS + 1).distinct().sorted().toArray());
      if (servers.ledgers.getFirst().claim(claim).isEmpty()) {
        servers.count(0, claim);
      }
      servers.world.runFor(Duration.ofMillis(5));
    }
    servers.world.runFor(Duration.ofSeconds(3));
    assertThat(servers.bank.lapse()).isNull();

    servers.node(0).pause();
    servers.world.runFor(Duration.ofSeconds(5));
    servers.node(0).resume();
    servers.world.runFor(Duration.ofSeconds(60));

    for (int word = 1; word <= WORDS; word++) {
      int each = word;
      var spread = Arrays.stream(counts).mapToInt(own -> own[each]).summaryStatistics();
      assertThat(spread.getMax() / spread.getAverage()).isLessThan(1.29);
    }
    return servers.bank.lapse() != null;
  }
}
